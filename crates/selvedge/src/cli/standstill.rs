//! What `status` says of peers that wait for an operator's order, or have met another history.

use super::Session;
use futures_util::future::join_all;
use selvedge_types::operation::Topic;
use selvedge_view::View;
use serde_json::Value;
use std::collections::BTreeSet;

/// The lines for these statuses, and for those of the seeds that are elsewhere than the view lists.
pub(crate) async fn problems<'a>(
    session: &Session,
    statuses: impl Iterator<Item = &'a Value>,
) -> Vec<String> {
    let mut statuses = Vec::from_iter(statuses.cloned());
    if !statuses.iter().any(|it| it["majority"] == true) {
        let is_new = |seed: &String| !statuses.iter().any(|it| it["address"] == *seed);
        let seeds = session.seeds.iter().filter(|seed| is_new(&seed.to_string()));
        let answers = join_all(seeds.map(|&seed| session.ask::<Value>(seed, Topic::Status))).await;
        statuses.extend(answers.into_iter().flatten());
    }
    let lines = statuses.iter().flat_map(|status| {
        let name = status["id"].as_str().unwrap_or_default();
        let waits = status["not_ready_because"].as_str();
        let waits =
            waits.filter(|_| status["listed_at"].is_string() || status["halted"].is_object());
        let met =
            status["other_histories"].as_array().into_iter().flatten().flat_map(Value::as_str);
        waits.into_iter().chain(met).map(move |text| format!("{name}: {text}"))
    });
    BTreeSet::from_iter(lines).into_iter().collect()
}

/// What ends the wait for each peer that slots wait for, though it runs or was declared lost.
pub(crate) fn awaited_folders<'a>(
    view: &View,
    statuses: impl Iterator<Item = &'a Value>,
) -> Vec<String> {
    let slots = statuses.filter_map(|status| status["waiting"].as_array()).flatten();
    let names = slots.filter_map(|slot| slot["waits_for"].as_array()).flatten();
    let advise = |name: &str| match view.member(view.find(name)?)? {
        member if member.is_up() && member.has_unnamed_wipe() => Some(format!(
            "{name} has started on an empty or older folder. If it is not on its own now, mount \
             that volume first. If slots still wait, give `declare-lost {name}`"
        )),
        member if member.lost && !member.is_up() => Some(format!(
            "slots wait for {name}, though it was declared lost. If another holder has restarted \
             since, give `declare-lost {name}` again"
        )),
        _ => None,
    };
    BTreeSet::from_iter(names.filter_map(Value::as_str)).into_iter().filter_map(advise).collect()
}
