//! Keeps `10 * $rate` right where a `macro_rules!` writes the role and `$rate` is `2 + 1`.
//!
//! Such an expression comes in invisible delimiters, which the compiler ignores once a procedural
//! macro has taken apart what surrounds them. So it gets real ones.

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use syn::visit_mut::{VisitMut, visit_expr_mut};
use syn::{Expr, ExprParen, ItemImpl, token::Paren};

/// Sees to all but the arguments of macros, which stay as they came.
pub(crate) fn keep(block: &mut ItemImpl) {
    Parenthesize.visit_item_impl_mut(block);
}

/// The same for one level of a macro's arguments that has been taken apart.
pub(crate) fn keep_in_tokens(code: TokenStream) -> TokenStream {
    let is_at_risk = |it: &Group| {
        it.delimiter() == Delimiter::None
            && syn::parse2(it.stream()).is_ok_and(|it| has_operator(&it))
    };
    let keep = |token| match token {
        TokenTree::Group(group) if is_at_risk(&group) => {
            let mut real = Group::new(Delimiter::Parenthesis, group.stream());
            real.set_span(group.span());
            real.into()
        }
        token => token,
    };
    code.into_iter().map(keep).collect()
}

fn has_operator(expr: &Expr) -> bool {
    match expr {
        Expr::Group(group) => has_operator(&group.expr),
        Expr::Binary(_) | Expr::Cast(_) | Expr::Closure(_) | Expr::Range(_) => true,
        Expr::Reference(_) | Expr::Unary(_) => true,
        _ => false,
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
