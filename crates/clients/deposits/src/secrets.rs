//! The tokens of the HTTP API and the keys of the webhook. A file may have several, for a rotation.

use std::{fmt, io::Read, path::Path};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use pawl_text_file::open_text_file;
use sha2::{Digest, Sha256};

use crate::spreadsheet::iter_content_lines;

const MAX_FILE_BYTES: u64 = 4096;
const MIN_TOKEN_LENGTH: usize = 32;
/// The least that Standard Webhooks allows.
const MIN_KEY_BYTES: usize = 24;
const CREATION_ADVICE: &str = "`openssl rand -base64 32` creates one";

/// Returns the lines of the file at `path` that are neither empty nor comments. No error names `path`, which may be a secret.
fn read_lines(path: &Path) -> Result<Vec<String>> {
    let mut text = String::new();
    open_text_file(path)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it has more than {MAX_FILE_BYTES} bytes");
    let lines = Vec::from_iter(iter_content_lines(&text).map(String::from));
    ensure!(!lines.is_empty(), "it is empty or has only comments; {CREATION_ADVICE}");
    Ok(lines)
}

/// The digests of the accepted bearer tokens. The time to compare digests shows nothing about a token.
#[derive(Clone)]
pub struct ApiTokens(Vec<[u8; 32]>);

impl ApiTokens {
    pub fn read_file(path: &Path) -> Result<Self> {
        let hash_token = |token: &String| {
            ensure!(
                token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|it| it.is_ascii_graphic()),
                "expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters without spaces; {CREATION_ADVICE}"
            );
            Ok(Sha256::digest(token).into())
        };
        read_lines(path)?.iter().map(hash_token).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn contains_token(&self, token: &str) -> bool {
        self.0.contains(&Sha256::digest(token).into())
    }
}

#[derive(Clone)]
pub struct WebhookKeys(Vec<Hmac<Sha256>>);

impl WebhookKeys {
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_key = |line: &String| {
            let bytes = STANDARD.decode(line.strip_prefix("whsec_").unwrap_or(line)).ok();
            let bytes = bytes.filter(|it| it.len() >= MIN_KEY_BYTES).with_context(|| {
                format!("expected a secret of at least {MIN_KEY_BYTES} bytes in Base64; {CREATION_ADVICE}")
            })?;
            Ok(Hmac::new_from_slice(&bytes).expect("HMAC accepts any length"))
        };
        read_lines(path)?.iter().map(parse_key).collect::<Result<_>>().map(Self)
    }

    /// Returns the header `webhook-signature` of Standard Webhooks.
    pub(crate) fn sign_message(&self, id: &str, timestamp_s: u64, body: &str) -> String {
        let create_signature = |key: &Hmac<Sha256>| {
            let hasher =
                key.clone().chain_update(format!("{id}.{timestamp_s}.")).chain_update(body);
            format!("v1,{}", STANDARD.encode(hasher.finalize().into_bytes()))
        };
        Vec::from_iter(self.0.iter().map(create_signature)).join(" ")
    }
}

impl fmt::Debug for ApiTokens {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ApiTokens").finish_non_exhaustive()
    }
}

impl fmt::Debug for WebhookKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("WebhookKeys").finish_non_exhaustive()
    }
}
