//! Fixed-size values, their text forms and domain-separated hashing.

use std::{cmp::Ordering, fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};

/// Implements serde through `Display` and `FromStr`.
macro_rules! impl_text_serde {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(de::Error::custom)
            }
        }
    };
}

macro_rules! define_hex_bytes {
    ($(#[$documentation:meta])* $name:ident, $length:literal $(, $check_text:ident)?) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            /// All bytes zero.
            pub const ZERO: Self = Self([0; $length]);
        }

        /// The order of the bytes. The first eight nearly always decide, which saves a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let read_prefix = |value: &Self| value.0.first_chunk().copied().map(u64::from_be_bytes);
                read_prefix(self).cmp(&read_prefix(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::ZERO
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(const_hex::Buffer::<$length, true>::new().format(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.14}")
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let value = const_hex::decode_to_array(text).map(Self).map_err(|error| {
                    format!("expected 0x and {} hexadecimal digits: {error}", 2 * $length)
                })?;
                $(value.$check_text(text)?;)?
                Ok(value)
            }
        }

        impl_text_serde!($name);
    };
}

define_hex_bytes!(
    /// A SHA-256 digest.
    Hash, 32
);
define_hex_bytes!(
    /// An account: its Ed25519 public key.
    Address, 32, check_case
);
define_hex_bytes!(
    /// A compressed BLS12-381 G1 point, not necessarily valid.
    PublicKey, 48
);
define_hex_bytes!(
    /// A compressed BLS12-381 G2 point, not necessarily valid.
    Signature, 96
);
define_hex_bytes!(
    /// A block header of the Bitcoin family, as it is hashed.
    RawHeader, 80
);

impl Address {
    /// Returns the text in which the case of the letters is a checksum: a letter is in upper case if
    /// the digit at its position in `H("pawl/address-checksum", address)` is at least 8.
    pub fn format_with_checksum(&self) -> String {
        let hash = const_hex::encode(hash_value("pawl/address-checksum", self).0);
        let apply_case = |(digit, hash_digit): (char, u8)| {
            if hash_digit >= b'8' { digit.to_ascii_uppercase() } else { digit }
        };
        "0x".chars()
            .chain(const_hex::encode(self.0).chars().zip(hash.bytes()).map(apply_case))
            .collect()
    }

    /// Text whose letters all have one case has no checksum.
    fn check_case(&self, text: &str) -> Result<(), String> {
        let digits = &text[text.len() - 2 * self.0.len()..];
        let is_mixed = digits.bytes().any(|it| it.is_ascii_uppercase())
            && digits.bytes().any(|it| it.is_ascii_lowercase());
        if is_mixed && !self.format_with_checksum().ends_with(digits) {
            return Err("its checksum does not match, so a character is mistyped".into());
        }
        Ok(())
    }
}

/// A number of currency units. A decimal string in JSON, where numbers lose precision above 2^53.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Amount(pub u64);

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with('+') {
            return Err("expected a decimal integer without a sign".into());
        }
        text.parse().map(Self).map_err(|error| format!("expected a decimal integer: {error}"))
    }
}

impl_text_serde!(Amount);

/// Returns the Borsh encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a vector cannot fail")
}

/// Returns SHA-256 of the Borsh encoding of `(domain, value)`.
pub fn hash_value(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
    let mut writer = HashWriter(Sha256::new());
    borsh::to_writer(&mut writer, &(domain, value)).expect("writing to a hasher cannot fail");
    Hash(writer.0.finalize().into())
}

/// Hashes an encoding without allocating it.
struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_refuses_every_mistyped_digit_and_is_optional() {
        let address = Address(hash_value("test", &0u8).0);
        let text = address.format_with_checksum();
        for form in [text.clone(), text.to_lowercase(), text[2..].to_uppercase()] {
            assert_eq!(form.parse(), Ok(address));
        }
        for index in 2..text.len() {
            for digit in
                "0123456789abcdefABCDEF".chars().filter(|digit| !text[index..].starts_with(*digit))
            {
                let mistyped = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                assert!(mistyped.parse::<Address>().is_err(), "{mistyped}");
            }
        }
    }
}
