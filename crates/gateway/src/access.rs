//! Who may connect.

use std::sync::Arc;

use tokio_rustls::rustls::ServerConfig;

use crate::scram;

const ADMINISTRATOR: &str = "understudy";

/// What a gateway with credentials demands of clients: TLS, and a password. Without, it is on loopback.
#[derive(Clone)]
pub struct Access {
    pub tls: Arc<ServerConfig>,
    administrator_verifier: Arc<str>,
}

impl Access {
    pub fn new(tls: Arc<ServerConfig>, administrator_password: &str) -> Access {
        let verifier = postgres_protocol::password::scram_sha_256(administrator_password.as_bytes());
        Access { tls, administrator_verifier: verifier.into() }
    }

    pub fn admits(&self, user: &str, password: &str) -> bool {
        self.verifier_of(user).is_some_and(|verifier| scram::password_matches(verifier, password))
    }

    pub(crate) fn verifier_of(&self, user: &str) -> Option<&str> {
        (user == ADMINISTRATOR).then_some(&self.administrator_verifier)
    }
}
