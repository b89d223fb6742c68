//! The `memo` of a receipt from protocol version 4: what else identifies the sender (rule B9).

use std::fmt;

use bitcoin::{PubkeyHash, ScriptBuf, WPubkeyHash, hashes::Hash as _};
use pawl_certificate::{Address, Hash, Receipt};

use crate::{map_outpoint, map_script};

/// The HASH160 of a public key.
pub type KeyHash = [u8; 20];

/// The output that the first input of a payment spends.
pub struct Origin {
    pub transaction_hash: Hash,
    pub output_index: u32,
    /// Set if the output belongs to a single key.
    pub key_hash: Option<KeyHash>,
}

impl Origin {
    fn from_receipt(receipt: &Receipt) -> Option<Self> {
        // On the built-in chain, whose receipts have no `output_index`, the payer chooses the memo.
        receipt.output_index.and_then(|_| Self::parse_memo(&receipt.memo))
    }

    fn parse_memo(memo: &str) -> Option<Self> {
        let mut fields = memo.split([':', ' ']);
        Some(Self {
            transaction_hash: fields.next()?.parse().ok()?,
            output_index: fields.next()?.parse().ok()?,
            key_hash: fields.next().and_then(|digits| const_hex::decode_to_array(digits).ok()),
        })
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", const_hex::encode(self.transaction_hash.0), self.output_index)?;
        self.key_hash.map_or(Ok(()), |hash| write!(formatter, " {}", const_hex::encode(hash)))
    }
}

/// Returns the P2PKH, P2WPKH and P2SH-P2WPKH addresses of a key. A node's wallet spends from all three.
pub fn list_key_addresses(key_hash: KeyHash) -> [Address; 3] {
    let p2pkh = ScriptBuf::new_p2pkh(&PubkeyHash::from_byte_array(key_hash));
    let p2wpkh = ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(key_hash));
    [map_script(&p2pkh), map_script(&p2wpkh), map_script(&p2wpkh.to_p2sh())]
}

/// Returns the transaction hash and index of the spent output that the memo of `receipt` names.
pub fn find_spent_output(receipt: &Receipt) -> Option<(Hash, u32)> {
    Origin::from_receipt(receipt).map(|origin| (origin.transaction_hash, origin.output_index))
}

/// Returns every entry of an address list that shows `receipt` to be paid from the list owner's
/// coins: its `sender`, the spent output as `TXID:INDEX`, and the addresses of that output's key.
pub fn list_senders(receipt: &Receipt) -> Vec<Address> {
    let mut senders = vec![receipt.sender];
    if let Some(origin) = Origin::from_receipt(receipt) {
        senders.push(map_outpoint(origin.transaction_hash, origin.output_index));
        senders.extend(origin.key_hash.into_iter().flat_map(list_key_addresses));
    }
    senders
}
