//! Async calls that `954cd35a` began, whose journals have no inputs, go on to their ends.

use crate::released::load;
use futures_util::future::join_all;
use selvedge_role::{Flow, Registry, Result, reject, role, stored};
use selvedge_types::request::CallId;
use selvedge_types::{Duration, Hash};

/// Five calls of `order`, which were begun 10, 5.5, 4, 1 and 0 s before. Its steps captured `item`.
const CALLS: &[u8] = include_bytes!("../fixtures/954cd35a/calls");
const TAKEN_MS: u64 = 1_010_000;

#[stored]
#[derive(Default)]
struct Shop {
    log: Vec<String>,
}

#[role(kind = "shop", crate = selvedge_role)]
impl Shop {
    pub async fn order(cx: Flow<'_, Self>, items: Vec<String>) -> Result<Vec<String>> {
        let mut receipt = Vec::new();
        for item in &items {
            let place = cx.step_with("take", item.clone(), |me, _, item| Ok(me.note(item)))?;
            let refusal =
                cx.step_with::<_, ()>("refuse", item.clone(), |_, _, item| Err(reject(item)));
            let refusal = refusal.unwrap_err();
            let notes = ["a", "b"].map(|to| cx.call(Shop::at(to).note(item.clone())));
            let noted = cx.timeout(Duration::from_secs(3), async { Ok(join_all(notes).await) });
            let noted = noted.await?.is_some();
            let label = cx.get(cx.put(item.clone()).await?).await?;
            cx.outside::<u64>("mail", item).await?;
            let nap = cx.sleep(Duration::from_secs(10));
            let has_slept = cx.timeout(Duration::from_secs(5), nap).await?.is_some();
            cx.sleep(Duration::from_secs(1)).await?;
            receipt.push(format!("{place} {refusal} {noted} {label:?} {has_slept}"));
        }
        Ok(receipt)
    }

    pub fn note(&mut self, item: String) -> usize {
        self.log.push(item);
        self.log.len()
    }

    pub fn log(&self) -> Vec<String> {
        self.log.clone()
    }
}

#[test]
fn calls_that_the_fifth_release_began_do_each_thing_once_and_end() {
    assert_eq!(
        Hash::of(CALLS).to_string(),
        "68cf701058b3b8e0403623804843c00940ee2b5b7007097fa41b9988f806a4bb"
    );
    let mut world = load(CALLS, Registry::default().with_role::<Shop>(), TAKEN_MS);
    world.run(60_000);
    let mut all = Vec::new();
    for number in 0..5 {
        let items = ["tea", "jam", "oil"].map(|it| format!("{it} {number}"));
        let line = |(place, item)| format!("{place} {item} true Some(b{item:?}) false");
        let receipt = Vec::from_iter((1..).zip(&items).map(line));
        assert_eq!(world.result(&CallId::Key(number.to_string().into())), Some(Ok(receipt)));
        assert_eq!(world.call(Shop::at(number).log()).unwrap(), items);
        all.extend(items);
    }
    all.sort();
    for name in ["a", "b"] {
        let mut log = world.call(Shop::at(name).log()).unwrap();
        log.sort();
        assert_eq!(log, all);
    }
    assert_eq!(world.warnings, [""; 0]);
}
