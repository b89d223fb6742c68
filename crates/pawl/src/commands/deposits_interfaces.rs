//! The options of `pawl deposits` for descriptors, the HTTP API and the webhook.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use pawl_client::SecretUrl;
use pawl_deposits::{
    ApiConfig, ApiTokens, DEFAULT_WEBHOOK_TIMEOUT, Role, WalletDescriptor, WebhookConfig,
    WebhookKeys, read_descriptors,
};

use super::deposits::parse_timeout;

const MAX_LOOKAHEAD: u64 = 100_000_000;

fn create_lookahead_parser() -> RangedU64ValueParser<u32> {
    (1..=MAX_LOOKAHEAD).into()
}

#[derive(clap::Args)]
pub struct LookaheadArguments {
    /// The deposit addresses to register beyond a descriptor's last used one; 10000 by default. The database
    /// keeps the greatest value
    #[arg(long, value_name = "COUNT", value_parser = create_lookahead_parser())]
    lookahead: Option<u32>,
    /// The same for your own addresses; 1000 by default
    #[arg(long, value_name = "COUNT", value_parser = create_lookahead_parser())]
    own_lookahead: Option<u32>,
}

impl LookaheadArguments {
    /// An error names the `option` and the number of its value, but never the value, which may be a private key.
    pub fn read_descriptors(
        &self,
        option: &str,
        values: &[String],
        role: Role,
    ) -> Result<Vec<WalletDescriptor>> {
        let mut descriptors = Vec::new();
        for (number, value) in (1..).zip(values) {
            descriptors.extend(
                read_descriptors(value, role).with_context(|| format!("{option} {number}"))?,
            );
        }
        for descriptor in &mut descriptors {
            let lookahead =
                if descriptor.role == Role::Deposit { self.lookahead } else { self.own_lookahead };
            descriptor.lookahead = lookahead.unwrap_or(descriptor.lookahead);
        }
        Ok(descriptors)
    }
}

#[derive(clap::Args)]
pub struct DescriptorArguments {
    /// The public descriptor of your deposit wallet, or a file that the wallet has exported. Its receiving
    /// addresses get the role deposit, and its change addresses own. Repeat it for several
    #[arg(long, value_name = "[LABEL=]DESCRIPTOR|FILE")]
    descriptor: Vec<String>,
    /// The same for change, or a hot or cold wallet. All of its addresses get the role own
    #[arg(long, value_name = "[LABEL=]DESCRIPTOR|FILE")]
    own_descriptor: Vec<String>,
    #[command(flatten)]
    lookaheads: LookaheadArguments,
}

impl DescriptorArguments {
    pub fn read_descriptors(&self) -> Result<Vec<WalletDescriptor>> {
        let own = self.lookaheads.read_descriptors(
            "--own-descriptor",
            &self.own_descriptor,
            Role::Own,
        )?;
        let deposit =
            self.lookaheads.read_descriptors("--descriptor", &self.descriptor, Role::Deposit)?;
        let descriptors = [own, deposit].concat();
        let has_role = |role| descriptors.iter().any(|it| it.role == role);
        let LookaheadArguments { lookahead, own_lookahead } = self.lookaheads;
        anyhow::ensure!(
            lookahead.is_none() || has_role(Role::Deposit),
            "--lookahead needs --descriptor"
        );
        anyhow::ensure!(
            own_lookahead.is_none() || has_role(Role::Own),
            "--own-lookahead needs --own-descriptor, or a --descriptor with change"
        );
        Ok(descriptors)
    }
}

#[derive(clap::Args)]
pub struct InterfaceArguments {
    /// Serve the HTTP API on this address. It has no TLS
    #[arg(long, value_name = "HOST:PORT", requires = "api_token_file")]
    api_address: Option<String>,
    /// The bearer tokens of the HTTP API, one per line
    #[arg(long, value_name = "FILE", requires = "api_address")]
    api_token_file: Option<PathBuf>,
    /// Post each credit to this URL, until it answers 2xx
    #[arg(
        long,
        value_name = "URL",
        env = "PAWL_WEBHOOK_URL",
        hide_env_values = true,
        requires = "webhook_secret_file"
    )]
    webhook_url: Option<SecretUrl>,
    /// The Base64 secrets that sign the webhook's requests, one per line
    #[arg(long, value_name = "FILE", requires = "webhook_url")]
    webhook_secret_file: Option<PathBuf>,
    /// How long the receiver may take to answer; 10s by default
    #[arg(long, value_name = "DURATION", requires = "webhook_url", value_parser = parse_timeout)]
    webhook_timeout: Option<Duration>,
}

impl InterfaceArguments {
    pub fn read_api_config(&self) -> Result<Option<ApiConfig>> {
        let Some((address, path)) = self.api_address.clone().zip(self.api_token_file.as_ref())
        else {
            return Ok(None);
        };
        let tokens = ApiTokens::read_file(path).context("cannot read --api-token-file")?;
        Ok(Some(ApiConfig { address, tokens }))
    }

    pub fn read_webhook_config(&self) -> Result<Option<WebhookConfig>> {
        let Some((url, path)) = self.webhook_url.clone().zip(self.webhook_secret_file.as_ref())
        else {
            return Ok(None);
        };
        let keys = WebhookKeys::read_file(path).context("cannot read --webhook-secret-file")?;
        Ok(Some(WebhookConfig {
            url,
            keys,
            timeout: self.webhook_timeout.unwrap_or(DEFAULT_WEBHOOK_TIMEOUT),
        }))
    }
}
