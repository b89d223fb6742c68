//! A node's own wallet, which funds stake and holds its owner key.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{
    Amount, FeeRate, Psbt, ScriptBuf, Transaction, TxOut, WPubkeyHash, base58,
    bip32::{DerivationPath, KeySource, Xpriv},
    consensus::encode::deserialize_hex,
    hashes::{Hash, ripemd160},
    psbt,
    secp256k1::{PublicKey, Secp256k1, SecretKey},
};
use pawl_bitcoin::{Network, OwnerKey, StakeOwner};
use pawl_bitcoin_driver::{CallError, RpcClient, identify_network};
use pawl_certificate::Address;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;

use super::psbt::{decode_psbt, encode_psbt};

/// The label of the wallet's address whose key owns stake.
const OWNER_LABEL: &str = "pawl stake owner";
/// `RPC_WALLET_INVALID_LABEL_NAME`.
const UNKNOWN_LABEL_CODE: i32 = -11;
/// `RPC_METHOD_NOT_FOUND`. Litecoin Core 0.21 has no `listdescriptors`.
const UNKNOWN_METHOD_CODE: i32 = -32601;
const CONFIRMATION_TARGET: u32 = 6;
/// Without an estimate, this multiple of the least rate that the node relays.
const MIN_FEE_FACTOR: f64 = 10.0;

pub struct Wallet {
    pub client: RpcClient,
    network: Network,
}

#[derive(Deserialize)]
struct AddressInfo {
    ismine: bool,
    /// Present if the wallet has the key, even without its secret.
    pubkey: Option<OwnerKey>,
    hdkeypath: Option<String>,
    hdmasterfingerprint: Option<String>,
}

#[derive(Deserialize)]
struct WalletInfo {
    descriptors: bool,
    private_keys_enabled: bool,
}

#[derive(Deserialize)]
struct PsbtResult {
    psbt: String,
}

#[derive(Deserialize)]
pub(super) struct MempoolInfo {
    /// In coins per 1,000 virtual bytes.
    pub mempoolminfee: f64,
}

#[derive(Deserialize)]
struct HexResult {
    hex: String,
}

/// Decodes the result of `dumpprivkey`. `PrivateKey::from_wif` refuses the version byte of Litecoin's main network.
fn parse_secret_key(text: &str) -> Result<SecretKey> {
    let payload = base58::decode_check(text).unwrap_or_default();
    let key = payload.get(1..33).and_then(|bytes| SecretKey::from_slice(bytes).ok());
    key.context("the result of dumpprivkey is not in the wallet import format")
}

impl Wallet {
    pub async fn connect(client: RpcClient) -> Result<Self> {
        Ok(Self { network: identify_network(&client).await?, client })
    }

    pub fn get_network(&self) -> Network {
        self.network
    }

    pub fn format_address(&self, script: &ScriptBuf) -> String {
        self.network.format_address(script).expect("a witness program has an address")
    }

    /// Returns the keys of the addresses with the owner's label.
    async fn list_owner_keys(&self) -> Result<Vec<OwnerKey>> {
        let addresses: BTreeMap<String, IgnoredAny> =
            match self.client.call("getaddressesbylabel", [OWNER_LABEL]).await {
                Err(CallError::Refused { code: UNKNOWN_LABEL_CODE, .. }) => BTreeMap::new(),
                result => result?,
            };
        let mut keys = Vec::new();
        for address in addresses.keys() {
            let info: AddressInfo = self.client.call("getaddressinfo", [address]).await?;
            keys.extend(info.pubkey);
        }
        Ok(keys)
    }

    /// Returns the wallet's owner key, and creates it if there is none.
    pub async fn ensure_owner_key(&self) -> Result<OwnerKey> {
        if self.list_owner_keys().await?.is_empty() {
            let result =
                self.client.call::<IgnoredAny>("getnewaddress", (OWNER_LABEL, "bech32")).await;
            result.with_context(|| {
                format!("the wallet has no bech32 address with a public key and the label {OWNER_LABEL:?}, and cannot create one")
            })?;
        }
        self.list_owner_keys()
            .await?
            .first()
            .copied()
            .context("the wallet's addresses have no single public key")
    }

    /// Returns the wallet's key that has the address `owner`. A restored backup can lack its label.
    pub async fn find_owner_key(&self, owner: Address) -> Result<Option<OwnerKey>> {
        // `owner` is the SHA-256 digest of the key, and a key hash is the RIPEMD-160 digest of that.
        let key_hash =
            WPubkeyHash::from_byte_array(ripemd160::Hash::hash(&owner.0).to_byte_array());
        let address = self.format_address(&ScriptBuf::new_p2wpkh(&key_hash));
        let info: AddressInfo = self.client.call("getaddressinfo", [address]).await?;
        Ok(info.pubkey)
    }

    /// Returns the P2WPKH address of `key`, and what the wallet knows about it.
    async fn describe_key(&self, key: OwnerKey) -> Result<(String, AddressInfo)> {
        let address = self.format_address(&key.create_key_hash_script().context("owner_key")?);
        let info = self.client.call("getaddressinfo", [&address]).await?;
        Ok((address, info))
    }

    /// Returns the derivation of `key`, by which a hardware wallet finds its secret.
    pub async fn find_key_origin(&self, key: OwnerKey) -> Result<Option<(PublicKey, KeySource)>> {
        let (_, info) = self.describe_key(key).await?;
        let Some((fingerprint, path)) = info.hdmasterfingerprint.zip(info.hdkeypath) else {
            return Ok(None);
        };
        Ok(Some((PublicKey::from_slice(&key.0)?, (fingerprint.parse()?, path.parse()?))))
    }

    pub async fn can_spend(&self, address: &str) -> Result<bool> {
        Ok(self.client.call::<AddressInfo>("getaddressinfo", [address]).await?.ismine)
    }

    /// Returns the unsigned payment of `outputs`, which come first and in order.
    pub async fn fund_psbt(
        &self,
        outputs: &[TxOut],
        change_script: &ScriptBuf,
        fee_rate: FeeRate,
    ) -> Result<Psbt> {
        let describe_output = |it: &TxOut| json!({ self.format_address(&it.script_pubkey): it.value.to_string_in(bitcoin::Denomination::Bitcoin) });
        // A replacement would change the hash that the second transaction spends.
        let options = json!({
            "fee_rate": fee_rate.to_sat_per_vb_ceil(),
            "replaceable": false,
            "includeWatching": true,
            "changeAddress": self.format_address(change_script),
            "changePosition": outputs.len(),
        });
        let outputs = outputs.iter().map(describe_output).collect();
        let mut parameters = vec![json!([]), outputs, json!(0), options];
        let request_psbt = async |parameters: &[serde_json::Value]| {
            let result = self.client.call::<PsbtResult>("walletcreatefundedpsbt", parameters);
            decode_psbt(&result.await?.psbt)
        };
        match request_psbt(&parameters).await {
            // Only a node whose default is version 2 accepts `psbt_version`, which follows `bip32derivs`.
            Err(error) if matches!(error.downcast_ref(), Some(psbt::Error::Version(_))) => {
                parameters.extend([json!(true), json!(0)]);
                request_psbt(&parameters).await
            }
            result => result,
        }
    }

    /// Adds the derivations of the wallet's keys, so that a signer recognizes its own outputs.
    pub async fn add_key_origins(&self, psbt: &Psbt) -> Result<Psbt> {
        self.process_psbt(psbt, false).await
    }

    /// Signs the inputs with standard scripts whose keys the wallet has.
    pub async fn sign_psbt(&self, psbt: &Psbt) -> Result<Psbt> {
        self.process_psbt(psbt, true).await
    }

    async fn process_psbt(&self, psbt: &Psbt, should_sign: bool) -> Result<Psbt> {
        let parameters = (encode_psbt(psbt), should_sign);
        decode_psbt(&self.client.call::<PsbtResult>("walletprocesspsbt", parameters).await?.psbt)
    }

    /// Reads the secret of `key` from the wallet, which cannot sign a stake script itself.
    pub async fn load_owner(&self, key: OwnerKey) -> Result<StakeOwner> {
        let (address, info) = self.describe_key(key).await?;
        let wallet: WalletInfo = self.client.call("getwalletinfo", ()).await?;
        ensure!(
            wallet.private_keys_enabled && (info.ismine || info.pubkey.is_none()),
            "this wallet only watches {address}; pass --psbt, and sign with the wallet that has its key"
        );
        ensure!(info.ismine, "this wallet lacks the stake's owner key, which is that of {address}");
        let secret_keys = if wallet.descriptors {
            self.derive_secret_keys(&info.hdkeypath.unwrap_or_default().parse()?).await?
        } else {
            vec![parse_secret_key(&self.client.call::<String>("dumpprivkey", [&address]).await?)?]
        };
        let mut owners = secret_keys.into_iter().map(StakeOwner::new);
        let owner = owners.find(|owner| owner.get_owner_key() == key);
        owner.with_context(|| {
            format!("the key of {address} is not derived from one of the wallet's master keys")
        })
    }

    /// Returns the key at `path` below each master key of a descriptor wallet.
    async fn derive_secret_keys(&self, path: &DerivationPath) -> Result<Vec<SecretKey>> {
        #[derive(Deserialize)]
        struct Descriptor {
            desc: String,
        }
        #[derive(Deserialize)]
        struct Descriptors {
            descriptors: Vec<Descriptor>,
        }
        let Descriptors { descriptors } = match self.client.call("listdescriptors", [true]).await {
            Err(CallError::Refused { code: UNKNOWN_METHOD_CODE, .. }) => bail!(
                "this node cannot export a key of a descriptor wallet; use a wallet that was created with descriptors=false"
            ),
            result => result?,
        };
        let words =
            descriptors.iter().flat_map(|it| it.desc.split(|c: char| !c.is_ascii_alphanumeric()));
        let derive_key =
            |master: Xpriv| Ok(master.derive_priv(&Secp256k1::signing_only(), path)?.private_key);
        words.filter_map(|word| word.parse().ok()).map(derive_key).collect()
    }

    pub async fn create_receiving_script(&self) -> Result<ScriptBuf> {
        let address: String = self.client.call("getnewaddress", ("", "bech32")).await?;
        Ok(self.network.parse_address(&address)?)
    }

    pub async fn estimate_fee_rate(&self) -> Result<FeeRate> {
        #[derive(Deserialize)]
        struct Estimate {
            feerate: Option<f64>,
        }
        let Estimate { feerate } =
            self.client.call("estimatesmartfee", [CONFIRMATION_TARGET]).await?;
        let MempoolInfo { mempoolminfee } = self.client.call("getmempoolinfo", ()).await?;
        let coins_per_kilobyte =
            feerate.map_or(MIN_FEE_FACTOR * mempoolminfee, |it| it.max(mempoolminfee));
        let units_per_kilobyte = (coins_per_kilobyte * Amount::ONE_BTC.to_sat() as f64).round();
        FeeRate::from_sat_per_vb((units_per_kilobyte as u64).div_ceil(1000).max(1))
            .context("the fee estimate is out of range")
    }

    /// Returns a signed transaction that pays `amount` to `script`, without sending it.
    pub async fn sign_payment(
        &self,
        script: &ScriptBuf,
        amount: Amount,
        fee_rate: FeeRate,
    ) -> Result<Transaction> {
        #[derive(Deserialize)]
        struct Signed {
            hex: String,
            complete: bool,
        }
        let outputs = json!({ self.format_address(script): amount.to_string_in(bitcoin::Denomination::Bitcoin) });
        let unfunded: String =
            self.client.call("createrawtransaction", (json!([]), outputs)).await?;
        // A replacement would change the hash that the second transaction spends.
        let options = json!({ "fee_rate": fee_rate.to_sat_per_vb_ceil(), "replaceable": false, "change_type": "bech32" });
        let funded: HexResult = self.client.call("fundrawtransaction", (unfunded, options)).await?;
        let signed: Signed = self.client.call("signrawtransactionwithwallet", [funded.hex]).await?;
        ensure!(signed.complete, "the wallet cannot sign for all of its selected coins");
        match deserialize_hex::<Transaction>(&signed.hex) {
            Ok(transaction) if transaction.input.iter().all(|input| !input.witness.is_empty()) => {
                Ok(transaction)
            }
            _ => bail!(
                "the wallet selected coins that are not SegWit outputs, so a miner could change the \
                 payment's hash; first send the amount to a bech32 address of this wallet"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use bitcoin::{absolute::LockTime, transaction::Version};
    use serde_json::Value;

    use super::*;

    /// `PSBT_GLOBAL_TX_VERSION`, both counts of zero, and `PSBT_GLOBAL_VERSION` 2.
    const VERSION_2_PSBT: &str = "cHNidP8BAgQCAAAAAQQBAAEFAQAB+wQCAAAAAA==";

    #[tokio::test]
    async fn psbt_is_funded_by_a_node_whose_default_is_version_2() {
        let (version, lock_time) = (Version::TWO, LockTime::ZERO);
        let transaction = Transaction { version, lock_time, input: vec![], output: vec![] };
        let expected = Psbt::from_unsigned_tx(transaction).unwrap();
        let (listener, text) = (TcpListener::bind("127.0.0.1:0").unwrap(), encode_psbt(&expected));
        let url = format!("http://user:password@{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut reader = BufReader::new(&stream);
                (&mut reader).lines().map_while(Result::ok).find(String::is_empty);
                let call = Value::deserialize(&mut serde_json::Deserializer::from_reader(reader));
                let psbt = if call.unwrap()["params"][5] == 0 { &text } else { VERSION_2_PSBT };
                let body = json!({ "result": { "psbt": psbt } });
                write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}").unwrap();
            }
        });
        let client = RpcClient::new(&url, None).unwrap();
        let wallet = Wallet { client, network: Network::LitecoinRegtest };
        let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        assert_eq!(wallet.fund_psbt(&[], &script, FeeRate::ZERO).await.unwrap(), expected);
    }

    #[test]
    fn secret_key_of_each_network_is_parsed() {
        // Bitcoin, Litecoin, and their test networks.
        for version in [128, 176, 239] {
            let text = base58::encode_check(&[&[version][..], &[7; 32], &[1]].concat());
            assert_eq!(parse_secret_key(&text).unwrap().secret_bytes(), [7; 32]);
            assert!(parse_secret_key(&text[1..]).is_err());
        }
    }
}
