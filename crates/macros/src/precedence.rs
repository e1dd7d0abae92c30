//! Keeps `10 * $rate` right where a `macro_rules!` writes the role and `$rate` is `2 + 1`.
//!
//! Such an expression comes in invisible delimiters, which the compiler ignores once a procedural
//! macro has taken apart what surrounds them. So it gets real ones.

use crate::likeness::is_sign;
use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use syn::visit_mut::{VisitMut, visit_expr_mut};
use syn::{BinOp, Expr, ExprBinary, ExprParen, ItemImpl, token::Paren};

/// Sees to all but the arguments of macros, which stay as they came.
pub(crate) fn keep(block: &mut ItemImpl) {
    Parenthesize.visit_item_impl_mut(block);
}

/// The same for one level of a macro's arguments that has been taken apart.
pub(crate) fn keep_in_tokens(code: TokenStream) -> TokenStream {
    let tokens = Vec::from_iter(code);
    let keep = |(place, token): (usize, &TokenTree)| match token {
        TokenTree::Group(group) if is_at_risk(group, &tokens[..place], &tokens[place + 1..]) => {
            let mut real = Group::new(Delimiter::Parenthesis, group.stream());
            real.set_span(group.span());
            real.into()
        }
        token => token.clone(),
    };
    tokens.iter().enumerate().map(keep).collect()
}

/// Some patterns, types and literals parse as expressions too, and can't have parentheses. So those
/// shapes get them only next to what would bind tighter.
fn is_at_risk(group: &Group, before: &[TokenTree], after: &[TokenTree]) -> bool {
    let is_postfix = is_sign(after.first(), '.') && !is_sign(after.get(1), '.')
        || is_sign(after.first(), '?')
        || matches!(after.first(), Some(TokenTree::Group(it)) if it.delimiter() != Delimiter::Brace);
    let is_operator = |token: Option<&TokenTree>| match token {
        Some(TokenTree::Punct(sign)) => !",;".contains(sign.as_char()),
        Some(TokenTree::Ident(word)) => word == "as",
        _ => false,
    };
    let ends_pattern = is_sign(after.first(), '=') && is_sign(after.get(1), '>');
    let expr = (group.delimiter() == Delimiter::None).then(|| syn::parse2(group.stream()).ok());
    match expr.flatten().as_ref().map(bare) {
        Some(Expr::Unary(_) | Expr::Reference(_) | Expr::Field(_)) => is_postfix,
        Some(Expr::Range(_) | Expr::Binary(ExprBinary { op: BinOp::BitOr(_), .. })) => {
            is_postfix || is_operator(before.last()) || is_operator(after.first()) && !ends_pattern
        }
        expr => expr.is_some_and(has_operator),
    }
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Group(group) = expr { bare(&group.expr) } else { expr }
}

fn has_operator(expr: &Expr) -> bool {
    match bare(expr) {
        Expr::Range(range) => range.start.is_some() || range.end.is_some(),
        Expr::Binary(_) | Expr::Cast(_) | Expr::Closure(_) | Expr::Field(_) => true,
        expr => matches!(expr, Expr::Reference(_) | Expr::Unary(_)),
    }
}

struct Parenthesize;

impl VisitMut for Parenthesize {
    fn visit_expr_mut(&mut self, expr: &mut Expr) {
        if let Expr::Group(group) = expr
            && has_operator(&group.expr)
        {
            let (attrs, paren_token) = (group.attrs.clone(), Paren(group.group_token.span));
            *expr = Expr::Paren(ExprParen { attrs, paren_token, expr: group.expr.clone() });
        }
        visit_expr_mut(self, expr);
    }
}
