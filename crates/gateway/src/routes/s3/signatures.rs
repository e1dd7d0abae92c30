//! Whose keys a request is signed with. `s3s` checks the signature.

use super::failed;
use super::service::quietly;
use crate::Gateway;
use crate::auth::Granted;
use crate::salt::Signature;
use hyper::http::{Extensions, request::Parts};
use hyper::{HeaderMap, Method, Request, Uri, header::AUTHORIZATION};
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::service::S3ServiceBuilder;
use s3s::{Body, HttpResponse, S3, S3Request, S3Response, S3Result, s3_error};
use selvedge_live::{S3Keys, TokenDigests};
use selvedge_types::Hash;
use std::sync::{Arc, OnceLock};

/// What has come of the check.
pub enum Signer {
    /// It has no keys of the fabric's. Any others will do for what is public.
    Stranger,
    Holder(Granted, Signature),
    Refused(HttpResponse),
}

fn unknown() -> s3s::S3Error {
    s3_error!(InvalidAccessKeyId, "ask /v1/s3-keys for this token's present keys")
}

struct Secrets(TokenDigests, Hash);

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        Ok(self.0.s3_keys_of(id, &self.1.0).ok_or_else(unknown)?.0.secret.into())
    }
}

/// Takes every request whose signature holds, and notes its key's id.
struct Witness(Arc<OnceLock<String>>);

#[async_trait::async_trait]
impl S3Route for Witness {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        request.credentials.into_iter().for_each(|it| _ = self.0.set(it.access_key));
        Ok(S3Response::new(Body::empty()))
    }
}

struct Nothing;

impl S3 for Nothing {}

/// Where a request names one of the fabric's keys.
#[derive(Debug, PartialEq)]
enum Place {
    /// The address is presigned, and ends as it says. No header can stand in for its signature.
    Query,
    Header,
}

/// Also gives the key's id.
fn place_of(head: &Parts) -> S3Result<Option<(Place, String)>> {
    let is_ours = |id: &str| id.starts_with(S3Keys::PREFIX);
    let query = url::form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
    let mut ids = query.filter(|it| matches!(&*it.0, "X-Amz-Credential" | "AWSAccessKeyId"));
    let header =
        head.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let field = |name| header.split([' ', ',']).find_map(|it| it.strip_prefix(name));
    let id_in = |scope: &str| scope.split('/').next().unwrap_or_default().to_owned();
    if let Some((_, scope)) = ids.find(|it| is_ours(&it.1)) {
        Ok(Some((Place::Query, id_in(&scope))))
    } else if header.strip_prefix("AWS ").is_some_and(is_ours) {
        // Its date is not checked, so a presigned address could be sent so after its end.
        Err(s3_error!(InvalidRequest, "sign with AWS4-HMAC-SHA256"))
    } else if !header.starts_with("AWS4-") || !field("Credential=").is_some_and(is_ours) {
        Ok(None)
    } else if field("SignedHeaders=").is_some_and(|it| it.split(';').any(|it| it == "x-amz-date")) {
        Ok(field("Credential=").map(|scope| (Place::Header, id_in(scope))))
    } else {
        Err(s3_error!(AccessDenied, "the signature must cover x-amz-date"))
    }
}

pub async fn signer(gateway: &Gateway, head: &Parts) -> S3Result<Signer> {
    let Some((place, id)) = place_of(head)? else { return Ok(Signer::Stranger) };
    if !gateway.takes_s3_keys {
        return Err(s3_error!(
            AccessDenied,
            "this peer takes keys only with HTTPS, or --allow-plain-http"
        ));
    } else if !S3Keys::may_be_id(&id) {
        return Err(unknown());
    }
    let mut signature = gateway.salts.signature().await.map_err(failed)?;
    let (tokens, signed) = (gateway.keyring.tokens.borrow().clone(), Arc::<OnceLock<_>>::default());
    if tokens.s3_keys_of(&id, &signature.salt.0).is_none() {
        // Another gateway may have given out keys with a later salt.
        signature.salt = gateway.salts.newest().await.map_err(failed)?;
    }
    let mut service = S3ServiceBuilder::new(Nothing);
    service.set_auth(Secrets(tokens.clone(), signature.salt));
    service.set_route(Witness(signed.clone()));
    let mut request = Request::from_parts(head.clone(), Body::empty());
    if place == Place::Query {
        request.headers_mut().remove(AUTHORIZATION);
    }
    let answer = quietly(service, request).await?;
    match signed.get().and_then(|id| tokens.s3_keys_of(id, &signature.salt.0)) {
        Some((_, access)) => {
            Ok(Signer::Holder(gateway.keyring().grant(access).await.map_err(failed)?, signature))
        }
        None if answer.status().is_success() => Err(s3_error!(AccessDenied)),
        None => Ok(Signer::Refused(answer)),
    }
}
