//! Whose keys a request is signed with. `s3s` checks the signature.

use super::failed;
use super::service::quietly;
use crate::Gateway;
use crate::auth::Granted;
use hyper::http::{Extensions, request::Parts};
use hyper::{HeaderMap, Method, Request, Uri, header::AUTHORIZATION};
use percent_encoding::percent_decode_str;
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::service::S3ServiceBuilder;
use s3s::{Body, HttpResponse, S3, S3Request, S3Response, S3Result, s3_error};
use selvedge_live::{S3Keys, TokenDigests};
use std::sync::{Arc, OnceLock};

/// What has come of the check.
pub enum Signer {
    /// It has no keys of the fabric's. Any others will do for what is public.
    Stranger,
    Holder(Granted),
    Refused(HttpResponse),
}

struct Secrets(TokenDigests);

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let unknown =
            || s3_error!(InvalidAccessKeyId, "ask /v1/s3-keys for this token's present keys");
        Ok(self.0.s3_keys_of(id).ok_or_else(unknown)?.0.secret.into())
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

pub async fn signer(gateway: &Gateway, head: &Parts) -> S3Result<Signer> {
    let header =
        head.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let query = percent_decode_str(head.uri.query().unwrap_or_default()).decode_utf8_lossy();
    let names_ours = |text: &str, name| text.contains(&format!("{name}{}", S3Keys::PREFIX));
    if names_ours(header, "AWS ") {
        // Its date is not checked, so a presigned address could be sent so after its end.
        return Err(s3_error!(InvalidRequest, "sign with AWS4-HMAC-SHA256"));
    } else if !names_ours(header, "Credential=")
        && !["X-Amz-Credential=", "AWSAccessKeyId="].iter().any(|name| names_ours(&query, name))
    {
        return Ok(Signer::Stranger);
    } else if !gateway.takes_s3_keys {
        return Err(s3_error!(
            AccessDenied,
            "this peer takes keys only with HTTPS, or --allow-plain-http"
        ));
    }
    let (tokens, signed) = (gateway.keyring.tokens.borrow().clone(), Arc::<OnceLock<_>>::default());
    let mut service = S3ServiceBuilder::new(Nothing);
    service.set_auth(Secrets(tokens.clone()));
    service.set_route(Witness(signed.clone()));
    let mut request = Request::from_parts(head.clone(), Body::empty());
    if !header.starts_with("AWS4-") {
        request.headers_mut().remove(AUTHORIZATION);
    }
    let answer = quietly(service, request).await?;
    match signed.get().and_then(|id| tokens.s3_keys_of(id)) {
        Some((_, access)) => {
            Ok(Signer::Holder(gateway.keyring.grant(access).await.map_err(failed)?))
        }
        None if answer.status().is_success() => Err(s3_error!(AccessDenied)),
        None => Ok(Signer::Refused(answer)),
    }
}
