//! Gives each step of an async method a comparison for its result.
//!
//! The comparison is chosen by the result's type, which may be inferred only from later code. So it
//! is written after the method's body, in a loop that runs it first.

use crate::likeness::{self, has_word, is_sign};
use crate::precedence;
use proc_macro2::{Delimiter, Group, Ident, Span, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote};
use syn::visit::{Visit, visit_expr_method_call, visit_pat_ident};
use syn::{Expr, ExprMethodCall, FnArg, ImplItemFn, Pat, PatIdent, Path, ReturnType, Stmt};

/// Looks for a pattern that gives a name a new meaning.
struct Shadow<'a> {
    name: &'a Ident,
    is_found: bool,
}

impl Visit<'_> for Shadow<'_> {
    fn visit_pat_ident(&mut self, pattern: &PatIdent) {
        self.is_found |= pattern.ident == *self.name;
        visit_pat_ident(self, pattern);
    }

    /// A step's arguments are never rewritten, and its closure often uses the name for its context.
    fn visit_expr_method_call(&mut self, call: &ExprMethodCall) {
        let is_flow = matches!(&*call.receiver, Expr::Path(it) if it.path.is_ident(self.name));
        if !is_flow || call.method != "step" {
            visit_expr_method_call(self, call);
        }
    }
}

/// Rewrites each `flow.step(..)` in `function`, if it is an async method.
pub(crate) fn compare_results(root: &Path, function: &mut ImplItemFn) -> Option<()> {
    let FnArg::Typed(flow) = function.sig.asyncness.and(function.sig.inputs.first())? else {
        return None;
    };
    let Pat::Ident(flow) = &*flow.pat else { return None };
    let mut shadow = Shadow { name: &flow.ident, is_found: false };
    shadow.visit_block(&function.block);
    let (statements, mut comparisons) = (&function.block.stmts, Vec::new());
    let body = rewrite(quote!(#(#statements)*), &flow.ident, &mut comparisons)?;
    // One step in a macro's definition may have a result of another type at each use.
    if shadow.is_found || comparisons.is_empty() || has_word(body.clone(), &["macro_rules"]) {
        return None;
    }
    let reply = match &function.sig.output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, ty) => ty.to_token_stream(),
    };
    let is_alike = likeness::of_value(root);
    let code = quote! {
        #(let mut #comparisons: fn(&_, &_) -> bool = |_, _| true;)*
        let mut __is_ready = false;
        loop {
            if __is_ready {
                // The other branch keeps the `return` reachable, if the body never ends.
                let __reply: #reply = if __is_ready { #body } else { #root::__private::unreached() };
                return __reply;
            }
            #(#root::__private::default_type(#comparisons, || ::core::unreachable!());)*
            #(#comparisons = |__a, __b| #is_alike.unwrap_or(true);)*
            __is_ready = true;
        }
    };
    function.block.stmts = vec![Stmt::Expr(Expr::Verbatim(code), None)];
    Some(())
}

/// Names a new comparison in each step. Gives `None` if `flow` may come to mean something else.
fn rewrite(code: TokenStream, flow: &Ident, comparisons: &mut Vec<Ident>) -> Option<TokenStream> {
    let (mut tokens, mut place): (Vec<_>, _) = (code.into_iter().collect(), 0);
    while place < tokens.len() {
        let before = |distance| place.checked_sub(distance).map(|at| &tokens[at]);
        let is_after = |sign| [1, 2].map(|distance| is_sign(before(distance), sign));
        let is_part = is_after('.') == [true, false] || is_after(':') == [true, true];
        let is_flow = !is_part && matches!(&tokens[place], TokenTree::Ident(word) if word == flow);
        let is_in_macro = is_sign(before(1), '!')
            && matches!(before(2), Some(TokenTree::Ident(name)) if is_macro(name));
        if is_flow && is_bound(tokens.get(place + 1)) {
            return None;
        }
        if is_flow && let Some((distance, arguments)) = step_at(&tokens[place + 1..]) {
            let name = format_ident!("__alike_{}", comparisons.len(), span = Span::mixed_site());
            let given = precedence::keep_in_tokens(arguments.stream());
            let arguments = refilled(arguments, quote!(#name, #given));
            tokens[place + 2] = Ident::new("step_compared", tokens[place + 2].span()).into();
            place += 1 + distance;
            tokens[place] = arguments;
            comparisons.push(name);
        } else if let TokenTree::Group(group) = &tokens[place] {
            let before = comparisons.len();
            match rewrite(group.stream(), flow, comparisons) {
                Some(_) if comparisons.len() == before => {}
                Some(code) => tokens[place] = refilled(group, precedence::keep_in_tokens(code)),
                None if is_in_macro => {}
                None => return None,
            }
        }
        place += 1;
    }
    Some(tokens.into_iter().collect())
}

/// A keyword before a `!` names no macro.
fn is_macro(name: &Ident) -> bool {
    syn::parse2::<Ident>(name.to_token_stream()).is_ok()
}

/// Whether a name that `next` follows may be a new variable.
fn is_bound(next: Option<&TokenTree>) -> bool {
    next.is_some_and(|it| {
        !matches!(it, TokenTree::Group(_)) && ["=", ":", "|", "in"].contains(&&*it.to_string())
    })
}

/// The arguments and their place, if `tokens` begin with `.step(..)` or `.step::<T>(..)`.
fn step_at(tokens: &[TokenTree]) -> Option<(usize, &Group)> {
    let TokenTree::Ident(method) = tokens.get(1)? else { return None };
    (is_sign(tokens.first(), '.') && method == "step").then_some(())?;
    (matches!(tokens.get(2)?, TokenTree::Group(_)) || is_sign(tokens.get(2), ':')).then_some(())?;
    let mut depth = 0;
    for (place, token) in tokens.iter().enumerate().skip(2) {
        match token {
            TokenTree::Group(group) if depth == 0 => {
                return (group.delimiter() == Delimiter::Parenthesis).then_some((place, group));
            }
            _ if is_sign(Some(token), '<') => depth += 1,
            _ if is_sign(Some(token), '>') => depth -= 1,
            _ => {}
        }
    }
    None
}

pub(crate) fn refilled(group: &Group, code: TokenStream) -> TokenTree {
    let mut new = Group::new(group.delimiter(), code);
    new.set_span(group.span());
    new.into()
}
