//! The server's half of SCRAM-SHA-256 (RFC 5802 and 7677), against a verifier in PostgreSQL's
//! format.
//!
//! `pgwire` has a half too, but it needs the salted password, which is as good as the password to
//! whoever reads it from the catalog. A verifier is not.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

pub const MECHANISM: &str = "SCRAM-SHA-256";

pub struct Verifier {
    iterations: u32,
    /// In base 64, as it is sent.
    salt: String,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

impl Verifier {
    /// From `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    pub fn parse(text: &str) -> Option<Verifier> {
        let [MECHANISM, iterations, salt, stored_key, server_key] =
            text.split(['$', ':']).collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (stored_key, server_key) =
            (BASE64.decode(stored_key).ok()?, BASE64.decode(server_key).ok()?);
        Some(Verifier {
            iterations: iterations.parse().ok()?,
            salt: salt.to_owned(),
            stored_key,
            server_key,
        })
    }

    /// One that no password matches, so that a stranger cannot tell which users exist. Like a real
    /// one's, its salt is the same at every gateway that has the `secret`, and after a restart.
    pub fn decoy(secret: &[u8], user: &str) -> Verifier {
        let salt = BASE64.encode(&sign(secret, &format!("salt of an unknown user: {user}"))[..16]);
        Verifier { iterations: 4096, salt, stored_key: Vec::new(), server_key: Vec::new() }
    }

    /// The exchange that the client's first message opens, or `None` if that is malformed.
    pub fn challenge(self, client_first: &str) -> Option<Exchange> {
        // Channel binding is not offered, so the client must say that it is not using it.
        let (header, bare) = client_first
            .split_at_checked(3)
            .filter(|(header, _)| ["n,,", "y,,"].contains(header))?;
        let client_nonce = bare.split(',').nth(1)?.strip_prefix("r=")?;
        let nonce = format!("{client_nonce}{}", BASE64.encode(rand::random::<[u8; 18]>()));
        let challenge = format!("r={nonce},s={},i={}", self.salt, self.iterations);
        let expected = format!("c={},r={nonce}", BASE64.encode(header));
        Some(Exchange {
            transcript: format!("{bare},{challenge},{expected}"),
            challenge,
            expected,
            verifier: self,
        })
    }
}

pub struct Exchange {
    pub challenge: String,
    /// The client's last message, less its proof.
    expected: String,
    transcript: String,
    verifier: Verifier,
}

impl Exchange {
    /// The server's own proof, if the client has proved that it knows the password.
    pub fn conclude(self, client_last: &str) -> Option<String> {
        let proof =
            BASE64.decode(client_last.strip_prefix(&self.expected)?.strip_prefix(",p=")?).ok()?;
        let signature = sign(&self.verifier.stored_key, &self.transcript);
        let client_key: Vec<u8> =
            proof.iter().zip(signature).map(|(proof, signature)| proof ^ signature).collect();
        // The time that this comparison takes tells only of a hash, of a key that the client cannot
        // steer.
        let proven = Sha256::digest(client_key)[..] == self.verifier.stored_key;
        proven.then(|| {
            format!("v={}", BASE64.encode(sign(&self.verifier.server_key, &self.transcript)))
        })
    }
}

/// Whether `password` is the one behind `verifier`, for a client that sends it whole, as a browser
/// does.
pub fn password_matches(verifier: &str, password: &str) -> bool {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
    let mut client = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
    let mut converse = || {
        let exchange =
            Verifier::parse(verifier)?.challenge(str::from_utf8(client.message()).ok()?)?;
        client.update(exchange.challenge.as_bytes()).ok()?;
        client.finish(exchange.conclude(str::from_utf8(client.message()).ok()?)?.as_bytes()).ok()
    };
    converse().is_some()
}

fn sign(key: &[u8], text: &str) -> Vec<u8> {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    mac.chain_update(text).finalize().into_bytes().to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_right_password_matches() {
        let verifier = postgres_protocol::password::scram_sha_256(b"open sesame");
        assert!(password_matches(&verifier, "open sesame"));
        assert!(!password_matches(&verifier, "open barley"));
    }
}
