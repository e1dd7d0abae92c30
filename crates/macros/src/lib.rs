//! The attribute that turns an `impl` block into a Selvedge role. Use it as `selvedge::role`.

mod likeness;
mod method;
mod precedence;
mod steps;

use method::Method;
use proc_macro2::{Ident, TokenStream, TokenTree};
use quote::{format_ident, quote};
use syn::{Error, ImplItem, ItemImpl, LitInt, LitStr, Path, Result, Type, parse_quote};

/// Makes a role of a type, whose methods are the functions in this `impl` block.
///
/// | Function | Becomes |
/// |---|---|
/// | `fn name(&mut self, cx: &mut Context, ..)` | A method that runs as one atomic turn. |
/// | `fn name(&self, cx: &Context, ..)` | A read-only method. |
/// | `async fn name(cx: Flow<'_, Self>, ..)` | A method of several turns that survives failover. |
/// | `fn on_start(&mut self, cx: &mut Context)` | Runs whenever the role gets an owner. |
/// | `fn on_migrate(cx: &mut Context, from: u32, value: &mut Value) -> Result<()>` | Runs when `version` has risen. |
///
/// `cx` may be left out of the first two. The other parameters are the fields of the JSON
/// argument. Clients may call only `pub` methods; roles and timers may call all of them.
///
/// The attribute takes `kind = "name"`, and optionally `version = 2` and `crate = path`. For a
/// type `Counter` it also defines `Counter::at(name)`, which gives a `CounterRef` whose methods
/// build typed calls.
#[proc_macro_attribute]
pub fn role(
    attribute: proc_macro::TokenStream,
    item: proc_macro::TokenStream,
) -> proc_macro::TokenStream {
    let mut options =
        Options { kind: None, version: parse_quote!(1), root: parse_quote!(::selvedge) };
    let parser = syn::meta::parser(|option| {
        if option.path.is_ident("kind") {
            options.kind = Some(option.value()?.parse()?);
        } else if option.path.is_ident("version") {
            options.version = option.value()?.parse()?;
        } else if option.path.is_ident("crate") {
            options.root = option.value()?.parse()?;
        } else {
            return Err(option.error("expected `kind`, `version` or `crate`"));
        }
        Ok(())
    });
    syn::parse_macro_input!(attribute with parser);
    let mut block = syn::parse_macro_input!(item as ItemImpl);
    precedence::keep(&mut block);
    let generated = expand(&options, &block).unwrap_or_else(Error::into_compile_error);
    for item in &mut block.items {
        if let ImplItem::Fn(function) = item {
            steps::compare_results(&options.root, function);
        }
    }
    quote!(#block #generated).into()
}

struct Options {
    kind: Option<LitStr>,
    version: LitInt,
    root: Path,
}

/// Writes `role` for `Self` in types that are copied out of the role's block.
fn spell_out(code: TokenStream, role: &Ident) -> TokenStream {
    let spelt = code.into_iter().map(|token| match token {
        TokenTree::Ident(word) if word == "Self" => role.clone().into(),
        TokenTree::Group(group) => steps::refilled(&group, spell_out(group.stream(), role)),
        other => other,
    });
    spelt.collect()
}

fn expand(Options { kind, version, root }: &Options, block: &ItemImpl) -> Result<TokenStream> {
    let role = &block.self_ty;
    let Some(kind) = kind else {
        return Err(Error::new_spanned(role, r#"name the kind: #[role(kind = "counter")]"#));
    };
    let name = match &**role {
        Type::Path(ty) if block.generics.params.is_empty() => ty.path.require_ident()?,
        _ => return Err(Error::new_spanned(role, "a role is a plain type without generics")),
    };
    let (mut methods, mut hooks) = (Vec::new(), Vec::new());
    for item in &block.items {
        let ImplItem::Fn(function) = item else { continue };
        if function.sig.ident == "on_migrate" {
            hooks.push(quote! {
                const ON_MIGRATE: Option<#root::__private::Migrate> = Some(Self::on_migrate);
            });
        } else if function.sig.ident == "on_start" {
            let method = Method::parse(function)?;
            let (arguments, handler) = (method.arguments(root), method.handler(root));
            hooks.push(quote! {
                const ON_START: Option<#root::__private::Handler> = { #arguments Some(#handler) };
            });
        } else {
            methods.push(Method::parse(function)?);
        }
    }
    let arguments = methods.iter().map(|method| spell_out(method.arguments(root), name));
    let entries = methods.iter().map(|method| method.entry(root));
    let builders = methods.iter().map(|method| spell_out(method.builder(root), name));
    let is_alike = likeness::of_role(root, block);
    let reference = format_ident!("{name}Ref");
    let reference_doc = format!("Builds typed calls to one `{}` role.", kind.value());
    Ok(quote! {
        #[doc = #reference_doc]
        #[derive(Clone, Debug)]
        pub struct #reference(#root::__private::Address);

        impl #role {
            /// The role of this kind with this name. Its first call creates it.
            pub fn at(name: impl ::core::fmt::Display) -> #reference {
                #reference(#root::__private::Address::new(#kind, name))
            }
        }

        const _: () = {
            #(#arguments)*

            impl #root::Role for #role {
                const KIND: &'static str = #kind;
                const VERSION: u32 = #version;
                const METHODS: &'static [#root::__private::Method] = &[#(#entries),*];
                #(#hooks)*

                fn is_alike(&self, other: &Self) -> bool {
                    let (__a, __b) = (self, other);
                    #is_alike
                }
            }

            #[allow(dead_code, missing_docs, private_interfaces)]
            impl #reference {
                #(#builders)*
            }
        };
    })
}
