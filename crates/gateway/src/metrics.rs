//! Prometheus metrics.

use crate::problems::Found;
use crate::reply::Reply;
use futures_util::{Stream, TryStreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::{Bytes, Frame};
use hyper::header::CONTENT_LENGTH;
use hyper::{Method, StatusCode};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::{encoding::EncodeLabelSet, encoding::text::encode, registry::Registry};
use selvedge_live::Traffic;
use selvedge_peer::{Condition, Verdict};
use selvedge_role::tally::Tally;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Instant;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Labels {
    route: &'static str,
    status: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Ending {
    route: &'static str,
    outcome: &'static str,
}

type Histograms<L> = Family<L, Histogram, fn() -> Histogram>;

/// What the gateway itself measures.
pub struct Metrics {
    requests: Histograms<Labels>,
    exchanges: Histograms<Ending>,
}

/// A request and its response. It is counted when it is dropped, so also if its client has gone.
pub struct Exchange {
    pub route: &'static str,
    /// Whether its client stopped sending midway.
    pub is_unfinished: bool,
    began: Instant,
    status: Option<StatusCode>,
    /// The bytes of a streamed response that have yet to be handed to the connection.
    unsent: u64,
    exchanges: Histograms<Ending>,
}

impl Exchange {
    fn on_sent(&mut self, bytes: usize) {
        self.unsent = self.unsent.saturating_sub(bytes as u64);
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let outcome = match self.status {
            None => "abandoned",
            Some(_) if self.is_unfinished => "abandoned",
            Some(status) if status.is_server_error() => "failed",
            Some(_) if self.unsent > 0 => "cut_short",
            Some(_) => "answered",
        };
        let ending = Ending { route: self.route, outcome };
        self.exchanges.get_or_create(&ending).observe(self.began.elapsed().as_secs_f64());
    }
}

impl Default for Metrics {
    fn default() -> Metrics {
        let histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 17));
        Metrics {
            requests: Family::new_with_constructor(histogram),
            exchanges: Family::new_with_constructor(histogram),
        }
    }
}

impl Metrics {
    pub fn begin(&self) -> Exchange {
        let exchanges = self.exchanges.clone();
        Exchange {
            route: "other",
            is_unfinished: false,
            began: Instant::now(),
            status: None,
            unsent: 0,
            exchanges,
        }
    }

    /// Counts the head of `reply`, and has the exchange end with its body.
    pub fn observe(&self, mut exchange: Exchange, method: &Method, reply: Reply) -> Reply {
        let labels = Labels { route: exchange.route, status: reply.status().as_u16() };
        self.requests.get_or_create(&labels).observe(exchange.began.elapsed().as_secs_f64());
        exchange.status = Some(reply.status());
        let length = reply.headers().get(CONTENT_LENGTH).filter(|_| method != Method::HEAD);
        let length = length.and_then(|it| it.to_str().ok()?.parse().ok());
        reply.map(|body| match (body, length) {
            (Either::Right(stream), Some(length)) => {
                exchange.unsent = length;
                let frames = last_byte_apart(stream.into_data_stream(), length);
                let counted = StreamBody::new(frames.map_ok(move |data| {
                    exchange.on_sent(data.len());
                    Frame::data(data)
                }));
                Either::Right(counted.boxed_unsync())
            }
            (body, _) => body,
        })
    }

    /// The text of a scrape, with every number and flag in the peer's `status`.
    pub fn render(&self, status: &Value, health: (&Verdict, &Found), traffic: Traffic) -> String {
        let mut registry = Registry::with_prefix("selvedge");
        let help = "Time until the head of the response";
        registry.register("http_request_seconds", help, self.requests.clone());
        let help = "Time until the response has ended, or its client has gone";
        registry.register("http_exchange_seconds", help, self.exchanges.clone());
        add_status(&mut registry, "", status);
        add_methods(&mut registry, status);
        add_health(registry.sub_registry_with_prefix("fabric"), health);
        for (name, help, value) in [
            ("links", "Links that are open or being opened", traffic.links),
            ("quic_links", "Links that send by QUIC", traffic.quic_links),
            ("link_queued_bytes", "Bytes waiting to be sent", traffic.queued_bytes),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        for (name, help, value) in [
            ("link_dials", "Links dialled", traffic.dials),
            ("link_breaks", "Links that broke or could not be opened", traffic.broken),
            ("link_rejections", "Links refused for credentials or bad input", traffic.rejected),
            ("repaired_packets", "Lost packets that parity restored", traffic.packets_repaired),
            ("sent_frames", "Frames given to links", traffic.frames_sent),
            ("sent_bytes", "Bytes given to links", traffic.bytes_sent),
            ("dropped_frames", "Frames dropped because a queue was full", traffic.frames_dropped),
            ("received_frames", "Frames received", traffic.frames_received),
            ("received_bytes", "Bytes received", traffic.bytes_received),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any text");
        text
    }
}

/// A connection takes a piece of any size at once, but takes the next only when it has sent most of
/// that. So a body counts as sent only once its last byte has been asked for separately.
fn last_byte_apart<E>(
    pieces: impl Stream<Item = Result<Bytes, E>>,
    mut length: u64,
) -> impl Stream<Item = Result<Bytes, E>> {
    let split = move |mut piece: Bytes| {
        length = length.saturating_sub(piece.len() as u64);
        let last = (length == 0 && piece.len() > 1).then(|| piece.split_off(piece.len() - 1));
        stream::iter([Some(piece), last].into_iter().flatten().map(Ok))
    };
    pieces.map_ok(split).try_flatten()
}

/// Only the build's own kinds and methods are labels, and those need no escapes.
fn add_methods(registry: &mut Registry, status: &Value) {
    let build = status["build"].as_str().unwrap_or_default();
    let runs = Family::<[(&str, String); 4], Counter>::default();
    let seconds = Family::<[(&str, String); 3], Counter<f64>>::default();
    for tally in Vec::<Tally>::deserialize(&status["methods"]).unwrap_or_default() {
        let labels = [("build", build), ("kind", &tally.kind), ("method", &tally.method)];
        let labels = labels.map(|(name, value)| (name, value.to_owned()));
        seconds.get_or_create(&labels).inc_by(tally.micros as f64 / 1e6);
        for (outcome, count) in tally.outcomes() {
            let [build, kind, method] = labels.clone();
            runs.get_or_create(&[build, kind, method, ("outcome", outcome.into())]).inc_by(count);
        }
    }
    registry.register("method_runs", "Turns and reads of a method, by how they ended", runs);
    registry.register("method_seconds", "The time that they took", seconds);
}

/// A count of what is wrong is left out where nothing supports a zero.
fn add_health(registry: &mut Registry, (health, problems): (&Verdict, &Found)) {
    let is_healthy = health.condition == Condition::Healthy;
    let refused = health.refused_effects.len() as u64 + u64::from(health.unlisted_effects);
    let blocked = health.blocked_roles.len() as u64 + u64::from(health.unlisted_roles);
    let at_risk = health.exposure.worst().map_or(0, |risk| risk.slots_lost);
    let count = |texts: &Option<Vec<String>>| texts.as_ref().map(Vec::len);
    for (name, help, value) in [
        (
            "healthy",
            "Whether all is known to have three copies, with no role blocked",
            Some(is_healthy.into()),
        ),
        ("stale_mirrors", "Mirrors whose syncs are overdue", count(&problems.stale_mirrors)),
        ("halted_rollouts", "Whether a rollout has halted", count(&problems.halted_rollouts)),
    ] {
        value.inspect(|it| registry.register(name, help, ConstGauge::new(*it as f64)));
    }
    for (name, help, value) in [
        ("slots_short", "Slots short of three durable copies", health.slots_short.into()),
        ("slots_unavailable", "Slots that can't serve", health.slots_unavailable.into()),
        ("refused_effects", "Effects that their resources go on refusing", refused),
        ("blocked_roles", "Roles that refuse calls, or have parked some", blocked),
        ("slots_at_risk", "The most slots that one site or host has every copy of", at_risk.into()),
        (
            "lost_chunks",
            "Chunks with no good copy, at least",
            (health.lost_chunks + health.slots_with_more_lost).into(),
        ),
        ("free_bytes", "Free bytes, summed over the peers", health.free_bytes),
        ("total_bytes", "Disk sizes, summed over the peers", health.total_bytes),
    ] {
        if value > 0 || health.age_ms.is_some() {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
    }
    let troubles = Family::<[(&str, String); 2], Gauge>::default();
    for trouble in &health.troubles {
        let cause = json!(trouble.cause).as_str().unwrap_or_default().into();
        // The encoder writes a label's value as it is.
        let peer = trouble.peer.replace('\\', r"\\").replace('"', "\\\"");
        troubles.get_or_create(&[("peer", peer), ("cause", cause)]).set(trouble.slots.into());
    }
    registry.register("trouble_slots", "Slots that one cause on one peer concerns", troubles);
}

fn add_status(registry: &mut Registry, path: &str, value: &Value) {
    let number = match value {
        Value::Object(fields) => {
            for (name, field) in fields {
                add_status(registry, format!("{path}.{name}").trim_start_matches('.'), field);
            }
            return;
        }
        Value::Bool(flag) => u64::from(*flag),
        Value::Number(number) => number.as_u64().unwrap_or_default(),
        Value::Array(_) | Value::String(_) | Value::Null => return,
    };
    let help = format!("The field {path} of /v1/status");
    match path.strip_prefix("counters.") {
        Some(name) => registry.register(name.replace('.', "_"), help, ConstCounter::new(number)),
        None => registry.register(path.replace('.', "_"), help, ConstGauge::new(number as f64)),
    }
}
