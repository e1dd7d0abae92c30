//! `Stored::outline`, by which a replay compares an operation's input with the recorded one.

use crate::serde_options::option;
use crate::stored::{is_foreign, is_rest};
use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Attribute, ExprPath, Field, Fields, Ident, Path, Result};

/// What a field or a variant is stored as, so that it may get another name in the code.
pub(crate) fn name(ident: &Ident, attributes: &[Attribute]) -> String {
    option(attributes, "rename").flatten().map_or(ident.unraw().to_string(), |it| it.value())
}

/// Adds a struct or the variant `variant` to `__to`. Its fields are in the variables `values`.
pub(crate) fn of_fields(
    root: &Path,
    variant: &str,
    fields: &Fields,
    values: &[Ident],
    is_open: bool,
) -> Result<TokenStream> {
    let mut parts = Vec::new();
    for (index, (field, value)) in (0_u64..).zip(fields.iter().zip(values)) {
        let value = of_value(root, field, value)?;
        parts.push(match field.ident.as_ref().map(|it| name(it, &field.attrs)) {
            _ if is_open && is_rest(field) => continue,
            Some(name) => quote!(__to.field(#name, |__to| #value)),
            None => quote!(__to.part(#index, |__to| #value)),
        });
    }
    Ok(quote!(__to.record(#variant, |__to| { #(#parts;)* })))
}

fn of_value(root: &Path, field: &Field, value: &Ident) -> Result<TokenStream> {
    let path = |name| option(&field.attrs, name).flatten().map(|it| it.parse::<ExprPath>());
    let (ty, module, function) = (&field.ty, path("with"), path("serialize_with"));
    Ok(match (module.transpose()?, function.transpose()?) {
        _ if !is_foreign(field) => quote!(<#ty as #root::Stored>::outline(#value, __to)),
        (Some(module), _) => quote!(_ = #module::serialize(#value, __to)),
        (_, Some(function)) => quote!(_ = #function(#value, __to)),
        _ => quote!(__to.whole(#value)),
    })
}
