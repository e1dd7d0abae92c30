//! `#[role]` does not change what its methods compute.

use crate::world::World;
use selvedge_role::{Flow, Registry, Result, role, stored};
use std::pin::pin;

#[stored]
#[derive(Default)]
struct Fee;

/// Takes fields as `tracing` does.
macro_rules! fields {
    ($($owner:ident.$name:ident = $value:expr),*) => { [$(stringify!($name).len() + $value.len()),*] };
}

macro_rules! fee {
    ($rate:expr, $debt:expr, $list:ty, $low:pat, $least:literal, $bits:expr, $span:expr) => {
        #[role(kind = "fee", crate = selvedge_role)]
        impl Fee {
            pub fn plain(&self) -> $list {
                let low = match -1 {
                    $low => 30,
                    _ => 0,
                };
                vec![10 * $rate, { 10 * $rate }, low, $debt.abs()]
                    .into_iter()
                    .chain([10 * $rate, $debt.abs()])
                    .collect()
            }

            pub async fn stepped(cx: Flow<'_, Self>) -> Result<$list> {
                let outer = cx.step("outer", |_, _| Ok(10 * $rate))?;
                let inner = pin!(async {
                    let due = 10 * $rate;
                    cx.step_with("inner", due, |_, _, due| Ok([due, 10 * $rate]))
                });
                assert!(matches!(cx.step("range", |_, _| Ok(0))?, $least..=5));
                assert!(matches!(cx.step("choice", |_, _| Ok(0))?, $low));
                assert_eq!(64 >> $bits, cx.step("shift", |_, _| Ok(8))?);
                assert_eq!($bits >> 1, cx.step("half", |_, _| Ok(1))?);
                assert_eq!($bits as usize, cx.step("cast", |_, _| Ok(3))?);
                assert_eq!($span == (0..3), cx.step("same", |_, _| Ok(true))?);
                let [due, nested] = inner.await?;
                let mut all =
                    vec![10 * $rate, cx.step("listed", |_, _| Ok::<i32, _>($debt.abs()))?];
                all.extend(vec![10 * $rate, $debt.abs()]);
                assert_eq!(fields!(cx.step = "debit", cx.role = cx.name()), [9, 5]);
                Ok([outer, due, nested, 10 * $rate].into_iter().chain(all).collect())
            }
        }
    };
}

fee!(2 + 1, -30i32, Vec<i32>, -1 | 0, -5, 1u8 | 2, 0..3);

#[test]
fn an_expression_from_a_macro_keeps_its_precedence() {
    let mut world = World::new(Registry::default().with_role::<Fee>());
    assert_eq!(world.call(Fee::at("a").plain()), Ok(vec![30; 6]));
    assert_eq!(world.call(Fee::at("a").stepped()), Ok(vec![30; 8]));
}
