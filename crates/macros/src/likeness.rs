//! Code that says whether `__a` and `__b`, a value and what is read back of it, are alike.
//!
//! The attribute does not see the role's type. It learns its fields from how the methods use them.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use std::collections::BTreeMap;
use syn::{FnArg, ImplItem, ItemImpl, Path};

/// Compares the whole value if its type allows that, and otherwise the fields that are used.
pub(crate) fn of_role(root: &Path, block: &ItemImpl) -> TokenStream {
    let mut fields = BTreeMap::new();
    for item in &block.items {
        if let ImplItem::Fn(function) = item
            && !is_unclear(function.to_token_stream())
        {
            let code = function.block.to_token_stream();
            match function.sig.inputs.first() {
                Some(FnArg::Typed(flow)) => {
                    find_steps(code, &flow.pat.to_token_stream().to_string(), &mut fields)
                }
                _ => _ = find_fields(code, "self", &mut fields),
            }
        }
    }
    let by_fields = of_fields(root, &fields.into_values().collect::<Vec<_>>());
    let whole = of_value(root);
    quote!(#whole.unwrap_or_else(|| #by_fields))
}

/// Gives `None` if the type allows no comparison.
pub(crate) fn of_value(root: &Path) -> TokenStream {
    quote!({
        #[allow(unused_imports)]
        use #root::__private::{ByDebug as _, ByEq as _, ByNothing as _};
        (&&&#root::__private::Pair(__a, __b)).compare()
    })
}

pub(crate) fn of_fields(root: &Path, fields: &[impl ToTokens]) -> TokenStream {
    quote!({
        #[allow(unused_imports)]
        use #root::__private::{ByDebug as _, ByEq as _, ByNothing as _};
        true #(&& (&&&#root::__private::Pair(&__a.#fields, &__b.#fields)).compare() != Some(false))*
    })
}

/// Whether some of `code` may not be compiled, or a name may mean something else in it.
fn is_unclear(code: TokenStream) -> bool {
    has_word(code, &["cfg", "impl", "trait", "macro_rules"])
}

pub(crate) fn has_word(code: TokenStream, words: &[&str]) -> bool {
    code.into_iter().any(|token| match token {
        TokenTree::Ident(word) => words.iter().any(|it| word == it),
        TokenTree::Group(group) => has_word(group.stream(), words),
        _ => false,
    })
}

/// Finds each `role.field` in `code`, and says whether it has no other use of `role` than before a dot.
fn find_fields(code: TokenStream, role: &str, found: &mut BTreeMap<String, TokenStream>) -> bool {
    let (tokens, mut is_plain): (Vec<_>, _) = (code.into_iter().collect(), true);
    for (place, token) in tokens.iter().enumerate() {
        let is_after_dot = place > 0 && is_sign(tokens.get(place - 1), '.');
        match token {
            TokenTree::Ident(word) if word == role && !is_after_dot => {
                is_plain &= is_sign(tokens.get(place + 1), '.');
                found.extend(field_at(&tokens[place + 1..]));
            }
            // A macro may make anything of its arguments.
            TokenTree::Group(group) if place > 0 && is_sign(tokens.get(place - 1), '!') => {
                is_plain &= find_fields(group.stream(), role, &mut BTreeMap::new());
            }
            TokenTree::Group(group) => is_plain &= find_fields(group.stream(), role, found),
            _ => {}
        }
    }
    is_plain
}

/// Finds the fields in each `flow.step(..)` in `code`.
fn find_steps(code: TokenStream, flow: &str, found: &mut BTreeMap<String, TokenStream>) {
    let tokens: Vec<_> = code.into_iter().collect();
    for (place, token) in tokens.iter().enumerate() {
        let TokenTree::Group(group) = token else { continue };
        let before = tokens[place.saturating_sub(3)..place].iter().map(ToString::to_string);
        match before.eq([flow, ".", "step"]) {
            true => found.extend(fields_in_step(group.stream()).unwrap_or_default()),
            false => find_steps(group.stream(), flow, found),
        }
    }
}

/// The fields in the arguments `("name", |me, cx| ..)`, unless `me` may be bound again there.
fn fields_in_step(arguments: TokenStream) -> Option<BTreeMap<String, TokenStream>> {
    let mut tokens = arguments.into_iter();
    tokens.find(|it| is_sign(Some(it), ','))?;
    let bar = tokens.find(|it| it.to_string() != "move");
    let (role, mut found) =
        (tokens.next().filter(|_| is_sign(bar.as_ref(), '|'))?, BTreeMap::new());
    find_fields(tokens.collect(), &role.to_string(), &mut found).then_some(found)
}

/// The field that `tokens` begin with, after a dot.
fn field_at(tokens: &[TokenTree]) -> Option<(String, TokenStream)> {
    let is_call = match tokens.get(2) {
        Some(TokenTree::Group(group)) => group.delimiter() == Delimiter::Parenthesis,
        next => is_sign(next, ':'),
    };
    match tokens.get(1).filter(|_| is_sign(tokens.first(), '.') && !is_call)? {
        TokenTree::Ident(name) => Some((name.to_string(), name.to_token_stream())),
        // In `self.0.1`, the two numbers are one token.
        TokenTree::Literal(number) => {
            let index = number.to_string().split('.').next()?.to_owned();
            Some((index.clone(), index.parse().ok()?))
        }
        _ => None,
    }
}

pub(crate) fn is_sign(token: Option<&TokenTree>, sign: char) -> bool {
    matches!(token, Some(TokenTree::Punct(it)) if it.as_char() == sign)
}
