//! Sending a load's operations through peers' HTTP gateways.

use crate::now;
use anyhow::{Context, Result, anyhow, bail};
use http_body_util::{BodyExt, Full};
use hyper::header::AUTHORIZATION;
use hyper::{Request, Response, StatusCode};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use selvedge_scenario::{Share, TIMEOUT};
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Generation, Time};
use serde::Deserialize;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A gateway that takes this long is passed over.
const ATTEMPT: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_secs(1);
const MOST_OPEN: usize = 64;
/// How often a request looks for a gateway with room.
const QUEUE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Which gateways to use, and how much.
#[derive(Clone, Debug, Default)]
pub struct GatewayOptions {
    /// Their HTTP addresses.
    pub addresses: Vec<SocketAddr>,
    /// The share of the requests that go through them.
    pub share: Share,
}

/// Idempotency keys that only one call at a time uses.
struct Series {
    name: String,
    number: u32,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    open_requests: usize,
    answered: Time,
    /// When a request failed, if it has answered none since that one began.
    failed: Option<Time>,
}

impl Usage {
    /// A circuit breaker: after a failure it rests, and then gets one request at a time.
    fn has_room(&self, now: Time) -> bool {
        match self.failed {
            Some(at) => self.open_requests == 0 && now - at >= REST,
            None => self.open_requests < MOST_OPEN,
        }
    }

    fn finish(&mut self, began: Time, is_ok: bool) {
        self.open_requests -= 1;
        self.answered = if is_ok { now() } else { self.answered };
        self.failed = (self.answered < began).then(now);
    }
}

/// Kept-alive connections to some gateways, balanced by their open requests.
pub struct Gateways {
    options: GatewayOptions,
    http: Client<HttpConnector, Full<Bytes>>,
    authorization: String,
    turn: AtomicUsize,
    usage: Mutex<Vec<Usage>>,
    /// Tells this process's series from those of others.
    salt: u64,
    series_made: AtomicU64,
    idle_series: Mutex<Vec<Series>>,
}

impl Gateways {
    pub fn new(options: GatewayOptions, token: &str, salt: u64) -> Gateways {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Gateways {
            usage: Mutex::new(vec![Usage::default(); options.addresses.len()]),
            options,
            http: Client::builder(TokioExecutor::new()).build(connector),
            authorization: format!("Bearer {token}"),
            turn: AtomicUsize::new(0),
            salt,
            series_made: AtomicU64::new(0),
            idle_series: Mutex::default(),
        }
    }

    /// Whether the request with this number goes through a gateway. Those that do are evenly spaced.
    pub fn carries(&self, request: u64) -> bool {
        let ppm = u64::from(self.options.share.0);
        !self.options.addresses.is_empty() && request * ppm % 1_000_000 < ppm
    }

    /// Tries one gateway after another, for as long as a native client would.
    pub async fn execute(&self, operation: Operation) -> Outcome {
        let series = matches!(operation, Operation::Call { .. }).then(|| self.take_series());
        let key = series.as_ref().map(|it| format!("selvedge-series:{}:{}", it.name, it.number));
        let (deadline, addresses) = (now() + TIMEOUT, &self.options.addresses);
        let mut error = String::from("no gateway is in service");
        while now() < deadline {
            let Some(gateway) = self.choose() else {
                tokio::time::sleep(QUEUE_INTERVAL).await;
                continue;
            };
            let began = now();
            let attempt = self.attempt(addresses[gateway], &operation, &key);
            let result = tokio::time::timeout(ATTEMPT.min(deadline - now()), attempt).await;
            let result = result.unwrap_or_else(|_| Err(anyhow!("no answer")));
            self.usage.lock()[gateway].finish(began, result.is_ok());
            match result {
                Ok(done) => {
                    let next = series.map(|it| Series { number: it.number + 1, ..it });
                    self.idle_series.lock().extend(next);
                    return Ok(done);
                }
                Err(cause) => error = cause.to_string(),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Err(Failure::Unknown(format!("through HTTP: {error}")))
    }

    /// Opens a request at the gateway that has fewest, if any has room. Equal ones take turns.
    fn choose(&self) -> Option<usize> {
        let (mut usage, first, now) = (self.usage.lock(), self.turn.fetch_add(1, Relaxed), now());
        let gateways = (0..usage.len()).map(|offset| (first + offset) % usage.len());
        let fit = gateways.filter(|&it| usage[it].has_room(now));
        let chosen = fit.min_by_key(|&it| usage[it].open_requests)?;
        usage[chosen].open_requests += 1;
        Some(chosen)
    }

    fn take_series(&self) -> Series {
        self.idle_series.lock().pop().unwrap_or_else(|| {
            let name = format!("{:x}-{}", self.salt, self.series_made.fetch_add(1, Relaxed));
            Series { name, number: 1 }
        })
    }

    async fn attempt(
        &self,
        gateway: SocketAddr,
        operation: &Operation,
        key: &Option<String>,
    ) -> Result<Done> {
        let post = |path: String| Request::post(format!("http://{gateway}/v1/{path}"));
        let method = |it: &Invocation| post(format!("roles/{}/{}", it.role, it.method));
        let (mut request, body) = match operation {
            Operation::Get(hash) => {
                (Request::get(format!("http://{gateway}/v1/chunks/{hash}")), Bytes::new())
            }
            Operation::Put { bytes, .. } => (post("chunks".into()), bytes.clone()),
            Operation::Call { invocation, .. } | Operation::Query(invocation) => {
                (method(invocation), invocation.args.clone())
            }
            _ => bail!("a load has no such operation"),
        };
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        let request = request.header(AUTHORIZATION, &self.authorization).body(Full::new(body))?;
        let (head, body) = self.http.request(request).await?.into_parts();
        read(operation, Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

/// What a gateway's response says. Any error is worth another try.
fn read(operation: &Operation, response: Response<Bytes>) -> Result<Done> {
    #[derive(Deserialize)]
    struct Stored<'a> {
        hash: &'a str,
    }
    let status = response.status();
    match operation {
        Operation::Get(_) if status == StatusCode::NOT_FOUND => Ok(Done::Absent),
        _ if !status.is_success() => {
            bail!("{status}: {}", String::from_utf8_lossy(response.body()))
        }
        Operation::Get(_) => Ok(Done::Chunk(response.into_body())),
        Operation::Put { .. } => {
            let Stored { hash } = serde_json::from_slice(response.body())?;
            Ok(Done::Stored(hash.parse().ok().context("the answer has no hash")?))
        }
        _ => {
            let header = response.headers().get("selvedge-generation");
            let generation = header.context("the answer has no generation")?.to_str()?.parse()?;
            Ok(Done::Reply { generation: Generation(generation), result: Ok(response.into_body()) })
        }
    }
}
