//! From a request's path to its handler.

mod chunks;
mod conditions;
mod consent;
pub mod datasets;
mod deletion;
mod fabric;
mod files;
mod given;
mod health;
mod insides;
mod keys;
mod listing;
mod losses;
mod page;
mod placement;
mod publishing;
mod ranges;
mod roles;
pub mod s3;
mod settling;
mod watches;

use crate::auth::Granted;
use crate::connections::{Asked, Connection};
use crate::error::Error;
use crate::reply::{self, Reply};
use crate::upload::Upload;
use crate::{Gateway, origins, public};
use given::{Given, unless_paused};
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::{Method, Request};
use percent_encoding::percent_decode_str;
use selvedge_access::Need;
use selvedge_live::Host;
use selvedge_role::Control;
use selvedge_types::net::Access;
use selvedge_types::operation::Operation;
use selvedge_types::token::Right;
use selvedge_types::{Duration, Hash, RoleId};
use selvedge_view::View;
use std::borrow::Cow;
use std::sync::Arc;

type Answer = Result<Reply, Error>;

// No named token has any of these.
const READ: Need = Need::Level(Access::Read, "look at the fabric's peers");
const WRITE: Need = Need::Level(Access::Write, "make pins");
const ADMIN: Need = Need::Level(Access::Admin, "give an operator's orders");

/// Answers one request.
pub async fn answer(gateway: &Gateway, on: &Arc<Connection>, request: Request<Incoming>) -> Reply {
    let (mut exchange, (mut head, body)) = (gateway.metrics.begin(), request.into_parts());
    head.uri = datasets::dots::removed(&head.uri).unwrap_or(head.uri);
    let mut segments = [""; 6];
    let path = head.uri.path().split('/').skip(1);
    let count = segments.iter_mut().zip(path).map(|(slot, segment)| *slot = segment).count();
    let segments = &segments[..count];
    let is_public = gateway.has_public_reads && public::covers(&head.method, segments);
    let is_dataset = segments.first() == Some(&"d");
    let mut asked = if head.method.is_safe() { Asked::ToRead } else { Asked::ToChange };
    let is_anonymous = is_public && Granted::or_stranger(&head, gateway).await.0.is_stranger;
    if is_anonymous || is_dataset {
        asked = Asked::Anonymously;
    }
    let body = Upload::new(body, gateway.connections.charge_upload(on));
    on.set_transfer(false);
    let page = gateway.page_of(&head);
    let settled = settling::settle_dataset(gateway, &head, segments).await;
    let answer = match is_anonymous {
        _ if let Err(error) = settled => Err(error),
        _ if let Some(reply) = page.as_ref().and_then(|_| origins::preflight(&head)) => Ok(reply),
        _ if is_dataset => {
            exchange.route = if count > 2 { "dataset_get" } else { "datasets" };
            Ok(Box::pin(datasets::answer(gateway, on, &head, &mut asked)).await)
        }
        true => route_anonymous(gateway, on, &head, segments, &mut exchange.route).await,
        false => route(gateway, on, &head, segments, body, &mut exchange.route).await,
    };
    let answer = given::offer_stamp(gateway, answer).await;
    exchange.is_unfinished = answer.as_ref().is_err_and(|error| error.is_unfinished);
    let charge = |bytes| gateway.connections.charge_reply(on, bytes, asked);
    let mut reply = reply::charged(answer.unwrap_or_else(Error::into_reply), charge);
    if matches!(segments, ["d", _] | ["d", _, ""]) && watches::may_be_event_source(&head) {
        reply = watches::keep_coming(reply);
    }
    if is_public {
        public::share(&mut reply);
    }
    if let Some(page) = page {
        origins::share(&mut reply, page);
    }
    gateway.metrics.observe(exchange, &head.method, reply)
}

/// Such a reader can't get past the site's cache, or any browser's reload would.
async fn route_anonymous(
    gateway: &Gateway,
    on: &Connection,
    head: &Parts,
    segments: &[&str],
    label: &mut &'static str,
) -> Answer {
    match segments {
        _ if head.method == Method::OPTIONS => Ok(public::preflight()),
        [_, "chunks", hash] => {
            *label = "chunk_get";
            gateway.begin_transfer(on)?;
            chunks::get(gateway.caller(), head, parse_hash(hash)?, Operation::Get).await
        }
        _ => {
            *label = "file_get";
            gateway.begin_transfer(on)?;
            let hash = parse_hash(segments[2])?;
            files::get(gateway, gateway.caller(), head, hash, Operation::Get).await
        }
    }
}

async fn route(
    gateway: &Gateway,
    on: &Connection,
    head: &Parts,
    segments: &[&str],
    body: Upload,
    label: &mut &'static str,
) -> Answer {
    // Names the route for the metrics, and checks the method.
    let mut is = |name, allowed: &'static str| {
        *label = name;
        let asked = if head.method == Method::HEAD { "GET" } else { head.method.as_str() };
        if allowed.split(", ").any(|it| it == asked) {
            Ok(())
        } else {
            Err(Error::wrong_method(allowed))
        }
    };
    match *segments {
        [""] => return is("page", "GET").and(page::root(head)),
        ["page", name] => return is("page", "GET").and(page::file(name)),
        // A crawler that is asked for a token here fails, or keeps out.
        ["robots.txt"] => return Err(Error::not_found("there are no rules for crawlers")),
        ["healthz"] => return is("health", "GET").and(health::alive(gateway).await),
        ["readyz"] => return is("health", "GET").and(health::ready(gateway).await),
        ["v1", "openapi.json"] => {
            is("openapi", "GET")?;
            return Ok(reply::bytes(reply::JSON, include_str!("../../openapi.json")));
        }
        _ => {}
    }
    let granted = Granted::to(head, gateway).await?;
    // From here on, no route is taken without saying what it needs.
    let mut is = |name, allowed, need: Need| is(name, allowed).and_then(|()| granted.allow(need));
    let by_hash = if gateway.has_public_reads { Need::Token } else { Need::ByHash };
    crate::upload::check_codings(&head.headers)?;
    conditions::check_write(head)?;
    keys::check(head, segments)?;
    let is_query = given::has_stamp(head)
        && matches!(*segments, ["v1", "roles", kind, name, method]
            if roles::right_for(gateway, &granted, &parse_role(kind, name)?, &decode(method)?) == Right::Read);
    let given = Given::of(gateway, on, head, is_query).await?;
    match *segments {
        ["v1", "stamp"] => {
            is("status", "GET", Need::Token)?;
            given::stamp(gateway).await
        }
        ["v1", "s3-keys"] => {
            is("status", "GET", Need::Token)?;
            let token = crate::auth::token_of(head).unwrap_or_default();
            let salt = Box::pin(gateway.salts.newest()).await?;
            let keys = gateway.keyring.tokens.borrow().s3_keys(&token, &salt.0);
            // As Amazon's tools take them from a `credential_process`.
            Ok(reply::json(
                &serde_json::json!({ "Version": 1, "AccessKeyId": keys.id, "SecretAccessKey": keys.secret }),
            ))
        }
        ["v1", "chunks"] => {
            let pin = deletion::pin_of(head)?;
            is("chunk_put", "POST", Need::to_store(pin, None))?;
            gateway.begin_transfer(on)?;
            chunks::put(gateway, granted, pin, body).await
        }
        ["v1", "chunks", hash] => {
            is("chunk_get", "GET", by_hash)?;
            gateway.begin_transfer(on)?;
            chunks::get(granted.caller(gateway), head, parse_hash(hash)?, chunks::read_for(head))
                .await
        }
        ["v1", "files"] => {
            let pin = deletion::pin_of(head)?;
            is("file_put", "POST", Need::to_store(pin, None))?;
            gateway.begin_transfer(on)?;
            files::put(gateway, granted, pin, body).await
        }
        ["v1", "files", hash] | ["v1", "files", hash, _] => {
            is("file_get", "GET", by_hash)?;
            gateway.begin_transfer(on)?;
            files::get(
                gateway,
                granted.caller(gateway),
                head,
                parse_hash(hash)?,
                chunks::read_for(head),
            )
            .await
        }
        ["v1", "roles", kind, name, method] if watches::is_asked(head) => {
            let (role, method) = (parse_role(kind, name)?, &decode(method)?);
            is("watch", "GET, POST", Need::to_call(Right::Read, &role, method))?;
            Box::pin(roles::watch(gateway, granted, head, role, method, body)).await
        }
        ["v1", "roles", kind, name, method] => {
            let (role, method) = (parse_role(kind, name)?, &decode(method)?);
            let right = roles::right_for(gateway, &granted, &role, method);
            is("role_call", "POST", Need::to_call(right, &role, method))?;
            gateway.begin_transfer(on)?;
            roles::call(gateway, granted, given, head, role, method, body).await
        }
        ["v1", "roles", kind, name] if head.method.is_safe() => {
            is("role_show", "GET", Need::INSIDES)?;
            Box::pin(insides::show(gateway, head, parse_role(kind, name)?)).await
        }
        ["v1", "captures", kind, name] => {
            is("role_capture", "GET", Need::INSIDES)?;
            gateway.begin_transfer(on)?;
            Box::pin(insides::capture(gateway, head, parse_role(kind, name)?)).await
        }
        ["v1", "roles", kind, name] => {
            let (role, method) = (parse_role(kind, name)?, Control::Delete.method());
            let right = roles::right_for(gateway, &granted, &role, method);
            is("role_call", "GET, DELETE", Need::to_call(right, &role, method))?;
            gateway.begin_transfer(on)?;
            roles::call(gateway, granted, given, head, role, method, body).await
        }
        ["v1", "datasets", name] if head.method.is_safe() => {
            let name = &decode(name)?;
            is("datasets", "GET", Need::Right(Right::Read, name))?;
            Box::pin(publishing::revision(gateway, granted, name)).await
        }
        ["v1", "datasets", name] if head.method == Method::PATCH => {
            let name = &decode(name)?;
            is("dataset_change", "PATCH", Need::Right(Right::Write, name))?;
            Box::pin(publishing::set(gateway, granted, given, head, name)).await
        }
        ["v1", "datasets", name] | ["v1", "datasets", name, "draft"] => {
            let (name, is_draft) = (&decode(name)?, segments.len() > 3);
            let allowed = if is_draft { "POST" } else { "GET, POST, PATCH" };
            is("dataset_publish", allowed, Need::Right(Right::Write, name))?;
            gateway.begin_transfer(on)?;
            Box::pin(unless_paused(publishing::publish(
                gateway, granted, given, head, name, is_draft, body,
            )))
            .await
        }
        ["v1", "datasets", name, "commit"] => {
            let name = &decode(name)?;
            is("dataset_publish", "POST", Need::Right(Right::Write, name))?;
            gateway.begin_transfer(on)?;
            Box::pin(unless_paused(publishing::commit(gateway, granted, given, head, name, body)))
                .await
        }
        ["v1", "datasets", name, "tags"] => {
            let name = &decode(name)?;
            is("datasets", "GET", Need::Right(Right::Read, name))?;
            Box::pin(publishing::tags(gateway, granted, name)).await
        }
        ["v1", "datasets", name, "tags", tag] => {
            let name = &decode(name)?;
            is("dataset_change", "PUT, DELETE", Need::Right(Right::Write, name))?;
            Box::pin(publishing::tag(gateway, granted, given, head, name, &decode(tag)?)).await
        }
        ["v1", "datasets", name, version] => {
            let name = &decode(name)?;
            is("dataset_change", "DELETE", Need::Right(Right::Write, name))?;
            Box::pin(publishing::retire(gateway, granted, given, head, name, version)).await
        }
        ["v1", "stored-roles"] => {
            is("roles", "GET", READ)?;
            fabric::stored_roles(gateway, head).await
        }
        ["v1", "roles"] => {
            is("roles", "GET", READ)?;
            fabric::roles(gateway, head).await
        }
        ["v1", "roles", kind] => {
            is("order", "PUT", ADMIN)?;
            fabric::declare(gateway, given, &decode(kind)?, body).await
        }
        ["v1", "pins"] => {
            is("pins", "GET", READ)?;
            deletion::pins(gateway).await
        }
        ["v1", "pins", id] if head.method == Method::DELETE => {
            is("order", "DELETE", ADMIN)?;
            deletion::drop_pin(gateway, given, head, &decode(id)?).await
        }
        ["v1", "pins", name] => {
            is("order", "PUT, DELETE", WRITE)?;
            deletion::create_pin(gateway, given, &decode(name)?).await
        }
        ["v1", "takedowns", "chunks", hash] => {
            is("order", "PUT", ADMIN)?;
            deletion::take_down_chunk(gateway, given, parse_hash(hash)?).await
        }
        ["v1", "takedowns", "files", hash] => {
            is("order", "PUT", ADMIN)?;
            Box::pin(unless_paused(deletion::take_down_file(
                gateway,
                given,
                head,
                parse_hash(hash)?,
            )))
            .await
        }
        ["v1", "lost-chunks"] if head.method == Method::DELETE => {
            is("order", "DELETE", ADMIN)?;
            losses::accept(gateway, given, head, None).await
        }
        ["v1", "lost-chunks"] => {
            is("lost_chunks", "GET, DELETE", READ)?;
            losses::list(gateway).await
        }
        ["v1", "lost-chunks", hash] => {
            is("order", "DELETE", ADMIN)?;
            losses::accept(gateway, given, head, Some(parse_hash(hash)?)).await
        }
        ["v1", "space"] => {
            is("space", "GET", READ)?;
            deletion::space(gateway).await
        }
        ["v1", "peers"] => {
            is("peers", "GET", READ)?;
            fabric::peers(gateway).await
        }
        ["v1", "peers", name, order] => {
            is("order", "POST", ADMIN)?;
            fabric::order(gateway, given, &decode(name)?, order).await
        }
        ["v1", detail @ ("placement" | "explain"), "roles", kind, name] => {
            is("placement", "GET", READ)?;
            placement::of_role(gateway, parse_role(kind, name)?, detail == "explain").await
        }
        ["v1", detail @ ("placement" | "explain"), "chunks", hash] => {
            is("placement", "GET", READ)?;
            placement::of_chunk(gateway, parse_hash(hash)?, detail == "explain").await
        }
        ["v1", "overview"] => {
            is("overview", "GET", READ)?;
            page::overview(gateway).await
        }
        ["v1", "sites"] => {
            is("status", "GET", READ)?;
            health::sites(gateway).await
        }
        ["v1", "status"] => {
            is("status", "GET", READ)?;
            health::status(gateway).await
        }
        ["v1", "rollout"] => {
            is("status", "GET", READ)?;
            Box::pin(health::rollout(gateway)).await
        }
        ["v1", "health"] => {
            is("status", "GET", READ)?;
            health::fabric(gateway).await
        }
        ["metrics"] => {
            is("metrics", "GET", READ)?;
            health::metrics(gateway).await
        }
        _ => Err(Error::not_found("there is no such path; /v1/openapi.json lists them")),
    }
}

fn decode(segment: &str) -> Result<Cow<'_, str>, Error> {
    percent_decode_str(segment).decode_utf8().map_err(|_| Error::invalid("the path is not UTF-8"))
}

fn parse_hash(segment: &str) -> Result<Hash, Error> {
    segment.parse().map_err(Error::invalid)
}

fn parse_role(kind: &str, name: &str) -> Result<RoleId, Error> {
    RoleId::new(&decode(kind)?, decode(name)?).map_err(Error::invalid)
}

impl Gateway {
    /// Looks at the peer between two of its inputs.
    async fn visit<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut Host) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let seen = self.peer.visit(visit).await;
        seen.ok_or_else(|| Error::refused("the peer has stopped", Duration::ZERO))
    }

    async fn view(&self) -> Result<Arc<View>, Error> {
        let views =
            self.views.get_or_try_init(|| Box::pin(self.visit(|host| host.views()))).await?;
        let view = views.borrow().clone();
        view.ok_or_else(|| Error::refused("the peer has no view yet", Duration::ZERO))
    }

    /// A view that has every order which was acknowledged before this call.
    async fn current_view(&self) -> Result<Arc<View>, Error> {
        self.peer.execute(Operation::ConfirmView).await?;
        self.view().await
    }
}
