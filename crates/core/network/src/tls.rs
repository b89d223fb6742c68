//! TLS 1.3 with mutual authentication by Ed25519 raw public keys (RFC 7250).

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SigningKey},
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// An Ed25519 public key whose possession the handshake has proved.
pub type TransportKey = [u8; 32];

/// The ALPN name, which carries the version of the framing.
const PROTOCOL_NAME: &[u8] = b"pawl/1";
/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

fn derive_secret_key(seed: &[u8; 32]) -> Result<Arc<dyn SigningKey>, Error> {
    ring::sign::any_eddsa_type(&[PRIVATE_KEY_PREFIX, seed].concat().into())
}

fn parse_public_key(der: &[u8]) -> Result<TransportKey, Error> {
    let key = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// Returns the key of the peer of a completed handshake.
pub(crate) fn get_peer_key(state: &CommonState) -> Result<TransportKey, Error> {
    // rustls refuses a peer that names other protocols, but not one that names none.
    if state.alpn_protocol() != Some(PROTOCOL_NAME) {
        return Err(Error::NoApplicationProtocol);
    }
    let der = state.peer_certificates().and_then(<[_]>::first);
    parse_public_key(der.ok_or(Error::NoCertificatesPresented)?)
}

/// Accepts any Ed25519 key that signs the handshake. The engine decides what a key is trusted with.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that the client's and the server's verifier traits share.
macro_rules! impl_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is disabled".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    impl_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    impl_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }
}

/// A node's transport key, ready for both sides of a handshake.
pub(crate) struct Identity {
    pub key: TransportKey,
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

impl Identity {
    pub fn from_seed(seed: &[u8; 32]) -> Result<Self, Error> {
        let secret = derive_secret_key(seed)?;
        let der = secret.public_key().expect("ring derives Ed25519 public keys").to_vec();
        Self::from_key_pair(secret, der)
    }

    fn from_key_pair(secret: Arc<dyn SigningKey>, der: Vec<u8>) -> Result<Self, Error> {
        #[allow(deprecated, reason = "links carry public data and need no post-quantum secrecy")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let key = parse_public_key(&der)?;
        let certified_key = Arc::new(CertifiedKey::new(vec![der.into()], secret));
        let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

        let server_resolver = AlwaysResolvesServerRawPublicKeys::new(certified_key.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(server_resolver));
        server.alpn_protocols = vec![PROTOCOL_NAME.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        let client_resolver = AlwaysResolvesClientRawPublicKeys::new(certified_key);
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(client_resolver));
        client.alpn_protocols = vec![PROTOCOL_NAME.into()];
        client.resumption = Resumption::disabled();

        Ok(Self { key, acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the client and the server complete a handshake.
    async fn run_handshake(client: &Identity, server: &Identity) -> (bool, bool) {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(
            client.connector.connect("peer".try_into().unwrap(), client_stream),
            server.acceptor.accept(server_stream),
        );
        (
            client.is_ok_and(|stream| get_peer_key(stream.get_ref().1).is_ok()),
            server.is_ok_and(|stream| get_peer_key(stream.get_ref().1).is_ok()),
        )
    }

    #[tokio::test]
    async fn peer_without_a_protocol_name_is_refused() {
        let [mut client, server] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]).unwrap());
        let mut config = ClientConfig::clone(client.connector.config());
        config.alpn_protocols.clear();
        client.connector = Arc::new(config).into();
        assert_eq!(run_handshake(&client, &server).await, (false, false));
    }

    #[tokio::test]
    async fn public_key_without_its_secret_is_refused_by_both_sides() {
        let [first, second] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]).unwrap());
        let der = [PUBLIC_KEY_PREFIX, &second.key].concat();
        let impostor = Identity::from_key_pair(derive_secret_key(&[3; 32]).unwrap(), der).unwrap();
        assert_eq!(run_handshake(&first, &second).await, (true, true));
        assert!(!run_handshake(&first, &impostor).await.0);
        assert!(!run_handshake(&impostor, &first).await.1);
    }
}
