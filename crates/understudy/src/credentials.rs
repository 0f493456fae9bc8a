//! The files that let nodes trust each other, and clients trust gateways.
//!
//! ```text
//! authority.pem          signed both certificates; its key is not kept, so it can sign no more
//! node.pem, node.key     every node's, shown at both ends of a connection between nodes
//! gateway.pem, .key      shown to clients; may be replaced by any other that they trust
//! password               of the user `understudy`
//! backup.key             if the operator has made one, the keys that sign backups
//! ```

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use rustls::client::Resumption;
use rustls::crypto::ring::kx_group;
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use sha2::{Digest, Sha256};
use understudy_host::real::{CurrentTls, Tls, privacy};

/// A large system opens hundreds of thousands of connections, and P-384 makes each handshake many
/// times dearer.
const KEYS: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot use {}: {source}", path.display())]
    File { path: PathBuf, source: std::io::Error },
    #[error("cannot read {}: {source}", path.display())]
    Pem { path: PathBuf, source: rustls::pki_types::pem::Error },
    #[error("{} holds no password", .0.display())]
    NoPassword(PathBuf),
    #[error("cannot make a certificate: {0}")]
    Signing(#[from] rcgen::Error),
    #[error("the credentials are not usable: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("the authority is not usable: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}

type Result<T> = std::result::Result<T, CredentialsError>;

pub struct Credentials(pub PathBuf);

impl Credentials {
    /// Makes a new set, in which gateways answer to the names in `hosts`. It replaces no file.
    pub fn create(directory: &Path, hosts: Vec<String>) -> Result<()> {
        let mut authority = named("Understudy authority", Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority_key = KeyPair::generate_for(KEYS)?;
        let mut files =
            vec![("authority.pem".to_owned(), authority.self_signed(&authority_key)?.pem())];
        let issuer = Issuer::new(authority, authority_key);

        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        for (name, hosts, usages) in [
            ("node", vec![Tls::NAME.to_owned()], vec![ServerAuth, ClientAuth]),
            ("gateway", hosts, vec![ServerAuth]),
        ] {
            let (mut certificate, key) =
                (named(&format!("Understudy {name}"), hosts)?, KeyPair::generate_for(KEYS)?);
            certificate.extended_key_usages = usages;
            certificate.use_authority_key_identifier_extension = true;
            files.push((format!("{name}.pem"), certificate.signed_by(&key, &issuer)?.pem()));
            files.push((format!("{name}.key"), key.serialize_pem()));
        }
        files
            .push(("password".to_owned(), Alphanumeric.sample_string(&mut rand::rng(), 32) + "\n"));

        files.into_iter().try_for_each(|(name, text)| {
            let path = directory.join(name);
            privacy::create_directory(directory)
                .and_then(|()| privacy::file_options().write(true).create_new(true).open(&path))
                .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
                .map_err(|source| CredentialsError::File { path, source })
        })
    }

    /// It follows the files. While they do not fit together, as halfway through a copy, it keeps
    /// what they last gave.
    pub fn current_between_nodes(self) -> Result<CurrentTls> {
        let last = Mutex::new((self.stamps(), self.between_nodes()?));
        Ok(Arc::new(move || {
            let (stamps, (seen, tls)) = (self.stamps(), &mut *last.lock());
            if stamps != *seen {
                match self.between_nodes() {
                    Ok(renewed) => (*seen, *tls) = (stamps, renewed),
                    Err(error) => tracing::debug!(%error, "keeping the earlier certificates"),
                }
            }
            tls.clone()
        }))
    }

    fn stamps(&self) -> [Option<(u64, u64, i64, i64)>; 3] {
        let stamp = |it: fs::Metadata| (it.ino(), it.size(), it.ctime(), it.ctime_nsec());
        ["authority.pem", "node.pem", "node.key"]
            .map(|it| fs::metadata(self.0.join(it)).ok().map(stamp))
    }

    fn between_nodes(&self) -> Result<Tls> {
        let mut authorities = RootCertStore::empty();
        self.certificates("authority.pem")?
            .into_iter()
            .try_for_each(|certificate| authorities.add(certificate))?;
        let authorities = Arc::new(authorities);
        let (chain, key) = (self.certificates("node.pem")?, self.key("node.key")?);
        // A server insists on P-384 if the caller has it, whatever the order of either's list. That
        // costs many times as much, and a process may have hundreds of callers at once.
        let provider = provider(vec![kx_group::X25519]);
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(authorities, provider.clone());
        let mut server = server(provider)?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, key)?;
        // All nodes have one name, so a ticket would nearly always be shown to the wrong one.
        (client.resumption, server.send_tls13_tickets) = (Resumption::disabled(), 0);
        Ok(Tls { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn for_clients(&self) -> Result<Arc<ServerConfig>> {
        let (chain, key) = (self.certificates("gateway.pem")?, self.key("gateway.key")?);
        let provider = provider(vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1]);
        Ok(Arc::new(server(provider)?.with_no_client_auth().with_single_cert(chain, key)?))
    }

    pub fn password(&self) -> Result<String> {
        let path = self.0.join("password");
        match fs::read_to_string(&path) {
            Ok(text) if text.trim().is_empty() => Err(CredentialsError::NoPassword(path)),
            Ok(text) => Ok(text.trim().to_owned()),
            Err(source) => Err(CredentialsError::File { path, source }),
        }
    }

    pub fn backup_keys(&self) -> PathBuf {
        self.0.join("backup.key")
    }

    /// A secret that every node has and no client does. It is derived from the nodes' key.
    pub fn shared_secret(&self) -> Result<[u8; 32]> {
        Ok(Sha256::digest(self.key("node.key")?.secret_der()).into())
    }

    fn certificates(&self, name: &str) -> Result<Vec<CertificateDer<'static>>> {
        let path = self.0.join(name);
        CertificateDer::pem_file_iter(&path)
            .and_then(Iterator::collect)
            .map_err(|source| CredentialsError::Pem { path, source })
    }

    fn key(&self, name: &str) -> Result<PrivateKeyDer<'static>> {
        let path = self.0.join(name);
        PrivateKeyDer::from_pem_file(&path).map_err(|source| CredentialsError::Pem { path, source })
    }
}

#[expect(
    deprecated,
    reason = "`ring` has no post-quantum key exchange, but is the provider that `pgwire` is built \
              with"
)]
fn provider(kx_groups: Vec<&'static dyn SupportedKxGroup>) -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

fn server(provider: Arc<CryptoProvider>) -> Result<ConfigBuilder<ServerConfig, WantsVerifier>> {
    Ok(ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?)
}

fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut certificate = CertificateParams::new(hosts)?;
    certificate.distinguished_name.push(DnType::CommonName, name);
    Ok(certificate)
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, HandshakeKind, NamedGroup, ServerConnection};

    use super::*;

    fn shake_hands(caller: Tls, callee: Tls) -> Result<ServerConnection> {
        let mut client = ClientConnection::new(caller.client, Tls::NAME.try_into().unwrap())?;
        let mut server = ServerConnection::new(callee.server)?;
        while server.is_handshaking() {
            let (mut request, mut reply) = (Vec::new(), Vec::new());
            client.write_tls(&mut request).unwrap();
            server.read_tls(&mut &request[..]).unwrap();
            server.process_new_packets()?;
            server.write_tls(&mut reply).unwrap();
            client.read_tls(&mut &reply[..]).unwrap();
            client.process_new_packets()?;
        }
        Ok(server)
    }

    fn new_set() -> (tempfile::TempDir, CurrentTls) {
        let folder = tempfile::tempdir().unwrap();
        Credentials::create(folder.path(), vec!["localhost".into()]).unwrap();
        let tls = Credentials(folder.path().to_owned()).current_between_nodes().unwrap();
        (folder, tls)
    }

    #[test]
    fn nodes_agree_their_keys_cheaply_and_at_the_first_attempt() {
        let (_folder, tls) = new_set();
        let server = shake_hands(tls(), tls()).unwrap();
        assert_eq!(server.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
    }

    #[test]
    fn a_certificate_is_trusted_only_while_its_authority_is_in_the_file() {
        let ((old_folder, old), (new_folder, new)) = (new_set(), new_set());
        let files = [&old_folder, &new_folder].map(|it| it.path().join("authority.pem"));
        let texts = files.each_ref().map(|it| fs::read(it).unwrap());
        let accepted = || [shake_hands(old(), new()).is_ok(), shake_hands(new(), old()).is_ok()];
        assert_eq!(accepted(), [false; 2]);
        files.iter().for_each(|file| fs::write(file, texts.concat()).unwrap());
        assert_eq!(accepted(), [true; 2]);
        fs::write(&files[1], "").unwrap();
        assert_eq!(accepted(), [true; 2], "a file that is being copied changes nothing");
        fs::write(&files[1], &texts[1]).unwrap();
        assert_eq!(accepted(), [false; 2]);
    }
}
