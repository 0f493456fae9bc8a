//! Who is asking, and whether it is really they.
//!
//! With credentials, each request carries a user's own password, under TLS. Without, the console is
//! on loopback. Root and the Linux user who runs the system are then the administrator, and any
//! other gives a role's password.
//!
//! Either way a browser will send requests here for any site that its user visits. So one that
//! changes anything needs a header that no other site may add, and on loopback the request must be
//! addressed to loopback, or another site could point its own name here and read the answers.

use std::net::IpAddr;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use understudy_gateway::{Arrival, check_password};
use understudy_sql::Actor;
use understudy_values::SqlError;

use super::connections::Connection;
use super::{Console, Shared, refusal};

const OWN_HEADER: &str = "x-understudy-console";
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";

pub async fn guard(
    State(console): Shared,
    Extension(connection): Extension<Connection>,
    mut request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    let is_forged = request.method() != Method::GET && !headers.contains_key(OWN_HEADER);
    if is_forged || (console.access.is_none() && !is_for_loopback(headers)) {
        return (StatusCode::FORBIDDEN, "this request may have come from another site")
            .into_response();
    }
    match console.identify(&connection.arrival, basic_credentials(headers)).await {
        Ok(Some(user)) => request.extensions_mut().insert(user),
        Ok(None) => {
            let challenge =
                [(header::WWW_AUTHENTICATE, "Basic realm=\"Understudy\", charset=\"UTF-8\"")];
            let stranger = connection.arrival.stranger.filter(|_| console.access.is_none());
            let reason = stranger.map(|stranger| {
                format!(
                    "{stranger} needs a role's name and password; only root and the Linux user \
                     who runs the system need none\n"
                )
            });
            return (StatusCode::UNAUTHORIZED, challenge, reason.unwrap_or_default())
                .into_response();
        }
        Err(error) => return refusal(error).into_response(),
    };
    connection.note_authenticated();
    let mut response = next.run(request).await;
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

impl Console {
    async fn identify(
        &self,
        arrival: &Arrival,
        offered: Option<(String, String)>,
    ) -> Result<Option<Actor>, SqlError> {
        let access = self.access.as_ref();
        if access.is_none() && arrival.stranger.is_none() {
            return Ok(Some(Actor::administrator()));
        }
        let Some((user, password)) = offered else { return Ok(None) };
        let actor = check_password(access, self.database.get(), &user, password).await?;
        self.throttle.delay_verdict(arrival.address.ip(), &user, actor.is_some()).await;
        Ok(actor)
    }
}

fn basic_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let encoded = headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Basic ")?;
    let text = String::from_utf8(BASE64.decode(encoded).ok()?).ok()?;
    text.split_once(':').map(|(user, password)| (user.to_owned(), password.to_owned()))
}

/// A browser always names the host. A script may not.
fn is_for_loopback(headers: &HeaderMap) -> bool {
    headers.get(header::HOST).is_none_or(|host| {
        Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
            let name = authority.host().trim_matches(['[', ']']);
            name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
        })
    })
}
