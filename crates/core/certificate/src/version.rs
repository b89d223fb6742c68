//! Protocol versions, and the encoding of types that later versions extend.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Announcement, DefenseWindow, Hash, Parameters, StakeUpdate, StateRoot, VerifyError};

/// The newest version of genesis files, checkpoints and committee records. New networks start at it.
pub const PROTOCOL_VERSION: u16 = 5;

/// Version of the header and transaction formats, which all protocol versions share.
pub const FORMAT_VERSION: u16 = 1;

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub(crate) fn require_known_version(version: u16) -> Result<(), VerifyError> {
    let is_known = (1..=PROTOCOL_VERSION).contains(&version);
    is_known.then_some(()).ok_or(VerifyError::UnsupportedVersion(version))
}

/// A field that a later version added, and whose encoding may depend on its container's version.
pub(crate) trait AddedField: BorshSerialize + BorshDeserialize {
    fn write_field(&self, _version: u16, writer: &mut impl Write) -> io::Result<()> {
        self.serialize(writer)
    }

    fn read_field(_version: u16, reader: &mut impl Read) -> io::Result<Self> {
        Self::deserialize_reader(reader)
    }

    /// Returns whether the encoding covers all of the value.
    fn is_encoded_whole(&self, _version: u16) -> bool {
        true
    }
}

impl AddedField for u64 {}
impl AddedField for Hash {}
impl AddedField for Option<DefenseWindow> {}
impl AddedField for Option<StateRoot> {}
impl AddedField for Vec<StakeUpdate> {}

impl AddedField for Option<Box<Announcement>> {
    fn write_field(&self, version: u16, writer: &mut impl Write) -> io::Result<()> {
        self.as_ref().map(|change| change.version).serialize(writer)?;
        self.as_ref().map_or(Ok(()), |change| change.parameters.write_version(version, writer))
    }

    fn read_field(layout_version: u16, reader: &mut impl Read) -> io::Result<Self> {
        let Some(version) = Option::deserialize_reader(reader)? else { return Ok(None) };
        let parameters = Parameters::read_version(layout_version, reader)?;
        Ok(Some(Box::new(Announcement { version, parameters })))
    }

    fn is_encoded_whole(&self, version: u16) -> bool {
        self.as_ref().is_none_or(|change| change.parameters.is_within_version(version))
    }
}

impl AddedField for Option<Parameters> {
    fn write_field(&self, version: u16, writer: &mut impl Write) -> io::Result<()> {
        self.is_some().serialize(writer)?;
        self.map_or(Ok(()), |parameters| parameters.write_version(version, writer))
    }

    fn read_field(version: u16, reader: &mut impl Read) -> io::Result<Self> {
        let is_some = bool::deserialize_reader(reader)?;
        is_some.then(|| Parameters::read_version(version, reader)).transpose()
    }

    fn is_encoded_whole(&self, version: u16) -> bool {
        self.is_none_or(|parameters| parameters.is_within_version(version))
    }
}

/// Implements Borsh for a struct that starts with `version`, and whose `$added` fields are encoded
/// only from the version `$first`.
macro_rules! impl_versioned_encoding {
    ($name:ident, [$($field:ident),*], [$($first:literal => $added:ident),*]) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::to_writer(&mut *writer, &(self.version, $(&self.$field),*))?;
                $(if self.version >= $first {
                    $crate::version::AddedField::write_field(&self.$added, self.version, writer)?;
                })*
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let version = u16::deserialize_reader(reader)?;
                Ok(Self {
                    version,
                    $($field: borsh::BorshDeserialize::deserialize_reader(reader)?,)*
                    $($added: if version >= $first {
                        $crate::version::AddedField::read_field(version, reader)?
                    } else {
                        Default::default()
                    },)*
                })
            }
        }

        impl $name {
            /// Checks that `version` is known, and that the hash covers every field that is set.
            pub fn check_version(&self) -> Result<(), $crate::VerifyError> {
                $crate::version::require_known_version(self.version)?;
                $(if !match self.version >= $first {
                    true => $crate::version::AddedField::is_encoded_whole(&self.$added, self.version),
                    false => $crate::version::is_default(&self.$added),
                } {
                    let (field, version) = (stringify!($added), self.version);
                    return Err($crate::VerifyError::FieldOutsideVersion { field, version });
                })*
                Ok(())
            }
        }
    };
}

pub(crate) use impl_versioned_encoding;
