//! The address formats of the family's networks.

use bitcoin::{
    PubkeyHash, Script, ScriptBuf, ScriptHash, WitnessProgram, WitnessVersion, base58,
    bech32::{Hrp, segwit},
    hashes::Hash as _,
};

use pawl_certificate::Address;

use crate::{Network, map_script};

/// Witness versions 8 and 9 move coins into and out of MWEB, and later ones are not defined.
const MAX_WITNESS_VERSION: u8 = 1;
const MWEB_PREFIXES: [&str; 2] = ["ltcmweb1", "tmweb1"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("it is an MWEB address, and payments inside MWEB have no receipt")]
    Mweb,
    #[error("it is no valid Base58Check or Bech32 address; check it for a typing error")]
    Malformed,
    #[error("it is not an address of {0}")]
    WrongNetwork(Network),
    #[error("it is not an address of a built-in network; name another chain with --profile")]
    UnknownNetwork,
}

impl Network {
    /// Returns the output script that the address `text` stands for.
    pub fn parse_address(self, text: &str) -> Result<ScriptBuf, AddressError> {
        let format = &self.get_profile().address;
        if MWEB_PREFIXES.iter().any(|prefix| text.to_ascii_lowercase().starts_with(prefix)) {
            return Err(AddressError::Mweb);
        }
        if let Ok((prefix, version, program)) = segwit::decode(text) {
            if prefix.to_lowercase() != format.bech32_prefix {
                return Err(AddressError::WrongNetwork(self));
            }
            let version = WitnessVersion::try_from(version).ok();
            let program = (version.filter(|version| version.to_num() <= MAX_WITNESS_VERSION))
                .and_then(|version| WitnessProgram::new(version, &program).ok())
                .filter(|program| program.version() == WitnessVersion::V0 || program.is_p2tr());
            return Ok(ScriptBuf::new_witness_program(&program.ok_or(AddressError::Malformed)?));
        }
        let payload = base58::decode_check(text).ok().and_then(|bytes| bytes.try_into().ok());
        let [version, digest @ ..]: [u8; 21] = payload.ok_or(AddressError::Malformed)?;
        if version == format.key_hash_version {
            Ok(ScriptBuf::new_p2pkh(&PubkeyHash::from_byte_array(digest)))
        } else if format.script_hash_versions.contains(&version) {
            Ok(ScriptBuf::new_p2sh(&ScriptHash::from_byte_array(digest)))
        } else {
            Err(AddressError::WrongNetwork(self))
        }
    }

    /// Returns `None` if `script` has no address.
    pub fn format_address(self, script: &Script) -> Option<String> {
        let (format, bytes) = (&self.get_profile().address, script.as_bytes());
        let encode_digest =
            |version, digest: &[u8]| base58::encode_check(&[&[version], digest].concat());
        if script.is_p2pkh() {
            Some(encode_digest(format.key_hash_version, &bytes[3..23]))
        } else if script.is_p2sh() {
            Some(encode_digest(format.script_hash_versions[0], &bytes[2..22]))
        } else {
            let prefix = Hrp::parse_unchecked(&format.bech32_prefix);
            segwit::encode(prefix, script.witness_version()?.into(), &bytes[2..]).ok()
        }
    }
}

/// Returns the `recipient` of the receipts that pay `text`, an address of any known network.
pub fn parse_recipient(text: &str) -> Result<Address, AddressError> {
    let mut results = Network::list_known().iter().map(|network| network.parse_address(text));
    let result = results.find(|result| !matches!(result, Err(AddressError::WrongNetwork(_))));
    let error =
        Network::get_selected().map_or(AddressError::UnknownNetwork, AddressError::WrongNetwork);
    Ok(map_script(&result.unwrap_or(Err(error))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGWIT_ADDRESS: &str = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4";

    #[test]
    fn addresses_agree_with_the_bitcoin_crate() {
        for text in [
            "1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH",
            "3J98t1WpEZ73CNmQviecrnyiWrnqRhWNLy",
            SEGWIT_ADDRESS,
            "bc1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqzk5jj0",
        ] {
            let address = text.parse::<bitcoin::Address<_>>().unwrap().assume_checked();
            let script = Network::Bitcoin.parse_address(text).unwrap();
            assert_eq!(script, address.script_pubkey());
            assert_eq!(Network::Bitcoin.format_address(&script).unwrap(), text);
            for network in Network::ALL {
                let text = network.format_address(&script).unwrap();
                assert_eq!(network.parse_address(&text), Ok(script.clone()));
                assert_eq!(parse_recipient(&text), Ok(map_script(&script)));
            }
        }
    }

    #[test]
    fn invalid_address_is_refused_with_its_cause() {
        assert!(Network::Bitcoin.parse_address(&SEGWIT_ADDRESS.to_uppercase()).is_ok());
        for (text, expected) in [
            (SEGWIT_ADDRESS, AddressError::WrongNetwork(Network::Litecoin)),
            ("1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH", AddressError::WrongNetwork(Network::Litecoin)),
            ("1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMh", AddressError::Malformed),
            (&SEGWIT_ADDRESS[1..], AddressError::Malformed),
            ("ltcmweb1qq", AddressError::Mweb),
            ("", AddressError::Malformed),
        ] {
            assert_eq!(Network::Litecoin.parse_address(text), Err(expected), "{text}");
        }
    }
}
