//! Who may connect.

use std::sync::{Arc, LazyLock};

use tokio::sync::Semaphore;
use tokio_rustls::rustls::ServerConfig;
use understudy_sql::{ADMINISTRATOR, Account, Actor, Database};
use understudy_values::SqlError;

use crate::Gateway;
use crate::scram::{self, Verifier};

/// Hashing a password takes milliseconds, and anybody can ask for it, so it gets only so many
/// cores.
const MAX_CONCURRENT_HASHES: usize = 2;
/// The length of the random password that new credentials get.
const LONG_PASSWORD_BYTES: usize = 32;

static HASHERS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_HASHES);

/// What a gateway with credentials demands of clients: TLS, and a password. Without, it is on
/// loopback.
#[derive(Clone)]
pub struct Access {
    pub tls: Arc<ServerConfig>,
    administrator_verifier: Arc<str>,
    pub(crate) has_long_password: bool,
    shared_secret: Arc<[u8]>,
}

impl Access {
    /// `shared_secret` must be the same at every gateway of the system, and impossible to guess.
    pub fn new(
        tls: Arc<ServerConfig>,
        administrator_password: &str,
        shared_secret: &[u8],
    ) -> Access {
        let verifier =
            postgres_protocol::password::scram_sha_256(administrator_password.as_bytes());
        Access {
            tls,
            administrator_verifier: verifier.into(),
            has_long_password: administrator_password.len() >= LONG_PASSWORD_BYTES,
            shared_secret: shared_secret.into(),
        }
    }

    pub(crate) fn decoy(&self, user: &str) -> Verifier {
        Verifier::decoy(&self.shared_secret, user)
    }
}

/// For a client that sends its password whole, as a browser does. Until the gateway has a database,
/// it knows only the administrator, who has no password unless there are credentials.
pub async fn check_password(
    access: Option<&Access>,
    database: Option<&Database>,
    user: &str,
    password: String,
) -> Result<Option<Actor>, SqlError> {
    static DECOY: LazyLock<String> =
        LazyLock::new(|| postgres_protocol::password::scram_sha_256(&rand::random::<[u8; 32]>()));
    // Nobody has such a password, and checking it would keep everybody else waiting.
    if password.len() > understudy_sql::MAX_PASSWORD_BYTES {
        return Ok(None);
    }
    let known = match database {
        _ if user == ADMINISTRATOR => {
            access.map(|it| (Actor::administrator(), it.administrator_verifier.to_string()))
        }
        Some(database) => {
            let account =
                database.account(user).await?.filter(|account| account.may_log_in().is_ok());
            account.and_then(|account| Some((account.actor, account.verifier?)))
        }
        None => None,
    };
    // The same work is done for a stranger, so that the time taken does not tell which users exist.
    let (actor, verifier) = known.unzip();
    let permit = HASHERS.acquire().await.map_err(SqlError::internal)?;
    let check = tokio::task::spawn_blocking(move || {
        (scram::password_matches(verifier.as_ref().unwrap_or(&DECOY), &password), permit).0
    });
    let matches = check.await.map_err(SqlError::internal)?;
    Ok(actor.filter(|_| matches))
}

impl Gateway {
    /// The user's account, with the verifier that holds on this gateway.
    pub(crate) async fn account(&self, user: &str) -> Result<Option<Account>, SqlError> {
        let mut account = self.database.account(user).await?;
        if let (ADMINISTRATOR, Some(account), Some(access)) = (user, &mut account, &self.access) {
            account.verifier = Some(access.administrator_verifier.to_string());
        }
        Ok(account)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_password_that_is_too_long_takes_no_turn_at_hashing() {
        let _all_turns = HASHERS.acquire_many(MAX_CONCURRENT_HASHES as u32).await;
        let answer = check_password(None, None, ADMINISTRATOR, "x".repeat(1025)).now_or_never();
        assert!(matches!(answer, Some(Ok(None))));
    }
}
