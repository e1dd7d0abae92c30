//! The `#[serde(..)]` attributes of a stored type.

use crate::stored::is_rest;
use proc_macro2::{Ident, TokenStream, TokenTree};
use quote::ToTokens;
use serde_derive_internals::{Ctxt, Derive, ast::Container};
use std::collections::BTreeSet;
use syn::{Attribute, Data, DeriveInput, Error, LitStr, Meta, Result};

const NO_SKIP: &str = "remove the attribute to store this, or keep the value in a local variable";

/// Each of these drops something as it reads or writes. The second part says what to do instead.
const LOSSY: [(&str, &str); 5] = [
    ("skip", NO_SKIP),
    ("skip_serializing", NO_SKIP),
    ("skip_deserializing", NO_SKIP),
    (
        "other",
        "remove the attribute, and a variant that this build lacks waits for one that has it",
    ),
    ("flatten", "write the inner type's fields here, which gives the same JSON"),
];

/// Each option's name, and the text that it is set to.
fn options(attributes: &[Attribute]) -> Vec<(Ident, Option<LitStr>)> {
    let lists = attributes.iter().filter(|it| it.path().is_ident("serde"));
    let mut found = Vec::<(Ident, _)>::new();
    for token in lists.filter_map(|it| it.meta.require_list().ok()).flat_map(|it| it.tokens.clone())
    {
        match (token, found.last_mut()) {
            (TokenTree::Ident(name), _) => found.push((name, None)),
            (token, Some((_, text @ None))) => *text = syn::parse2(token.into()).ok(),
            _ => {}
        }
    }
    found
}

pub(crate) fn option(attributes: &[Attribute], name: &str) -> Option<Option<LitStr>> {
    options(attributes).into_iter().find(|(it, _)| it == name).map(|(_, text)| text)
}

pub(crate) fn has_option(attributes: &[Attribute], name: &str) -> bool {
    option(attributes, name).is_some()
}

/// The names of all options that the type's author wrote, on it and on its parts.
fn written(item: &DeriveInput, is_open: bool) -> impl Iterator<Item = Ident> {
    let mut places = vec![&item.attrs];
    match &item.data {
        Data::Struct(it) => {
            let own = it.fields.iter().filter(|it| !(is_open && is_rest(it)));
            places.extend(own.map(|it| &it.attrs));
        }
        Data::Enum(it) => {
            for variant in &it.variants {
                places.push(&variant.attrs);
                places.extend(variant.fields.iter().map(|it| &it.attrs));
            }
        }
        Data::Union(_) => {}
    }
    places.into_iter().flat_map(|it| options(it)).map(|(name, _)| name)
}

/// Whether no option changes how the type is written, or how that is read.
pub(crate) fn are_usual(item: &DeriveInput, is_open: bool) -> bool {
    written(item, is_open).all(|name| name == "default" || name == "crate" || name == "bound")
}

/// The names, with their aliases, of a struct's fields whose absence no attribute gives a meaning.
pub(crate) fn unmarked(item: &DeriveInput) -> Vec<BTreeSet<String>> {
    let errors = Ctxt::new();
    let read = Container::from_ast(&errors, item, Derive::Deserialize, &item.ident);
    // serde's own derives report them.
    drop(errors.check());
    let read = read.filter(|it| it.attrs.default().is_none());
    let fields = read.iter().flat_map(|it| it.data.all_fields()).map(|it| &it.attrs);
    fields
        .filter(|it| it.default().is_none() && it.skip_serializing_if().is_none() && !it.flatten())
        .map(|it| it.aliases().iter().chain([it.name().serialize_name()]))
        .map(|names| names.map(ToString::to_string).collect())
        .collect()
}

/// Refuses the options that would let the type lose something.
pub(crate) fn check(item: &DeriveInput, is_open: bool) -> Result<()> {
    for name in written(item, is_open) {
        if name == "tag" && matches!(item.data, Data::Struct(_)) {
            let help = "a stored struct can't have a `tag`: make it an enum with one variant";
            return Err(Error::new_spanned(name, help));
        }
        if name == "deny_unknown_fields" && is_open {
            let help = "write `#[stored(closed)]` in place of `deny_unknown_fields`";
            return Err(Error::new_spanned(name, help));
        }
        if let Some((_, instead)) = LOSSY.iter().find(|(lossy, _)| name == lossy) {
            let help = format!("`#[serde({name})]` could lose stored data: {instead}");
            return Err(Error::new_spanned(name, help));
        }
    }
    Ok(())
}

/// Leaves serde's attributes alone, for a copy of the type `original`.
pub(crate) fn copy(attributes: &mut Vec<Attribute>, original: &TokenStream) {
    attributes.retain(|it| it.path().is_ident("serde"));
    for attribute in attributes {
        let Meta::List(list) = &mut attribute.meta else { continue };
        let spelt = list.tokens.clone().into_iter().map(|token| {
            let text = syn::parse2::<LitStr>(token.to_token_stream()).map(|it| it.value());
            match text.as_deref().map(|it| it.strip_prefix("Self::")) {
                Ok(Some(function)) => {
                    LitStr::new(&format!("{original}::{function}"), token.span()).token().into()
                }
                _ => token,
            }
        });
        list.tokens = spelt.collect();
    }
}
