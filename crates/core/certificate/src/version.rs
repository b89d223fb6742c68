//! Protocol versions, and the encoding of types that version 2 extends.

use crate::VerifyError;

/// The newest version of genesis files, checkpoints and committee records. New networks start at it.
pub const PROTOCOL_VERSION: u16 = 2;

/// Version of the header and transaction formats, which all protocol versions share.
pub const FORMAT_VERSION: u16 = 1;

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub(crate) fn require_known_version(version: u16) -> Result<(), VerifyError> {
    let is_known = (1..=PROTOCOL_VERSION).contains(&version);
    is_known.then_some(()).ok_or(VerifyError::UnsupportedVersion(version))
}

/// Implements Borsh for a struct that starts with `version`, and whose `$added` fields are not
/// encoded in version 1.
macro_rules! impl_versioned_encoding {
    ($name:ident, [$($field:ident),*], [$($added:ident),*]) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::to_writer(&mut *writer, &(self.version, $(&self.$field),*))?;
                if self.version > 1 {
                    borsh::to_writer(writer, &($(&self.$added),*))?;
                }
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let version = u16::deserialize_reader(reader)?;
                Ok(Self {
                    version,
                    $($field: borsh::BorshDeserialize::deserialize_reader(reader)?,)*
                    $($added: if version > 1 {
                        borsh::BorshDeserialize::deserialize_reader(reader)?
                    } else {
                        Default::default()
                    },)*
                })
            }
        }

        impl $name {
            /// Checks that `version` is known, and that the hash covers every field that is set.
            pub fn check_version(&self) -> Result<(), $crate::VerifyError> {
                $(if self.version == 1 && !$crate::version::is_default(&self.$added) {
                    return Err($crate::VerifyError::FieldOutsideVersion(stringify!($added)));
                })*
                $crate::version::require_known_version(self.version)
            }
        }
    };
}

pub(crate) use impl_versioned_encoding;
