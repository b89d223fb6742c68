//! Names a chain of the family: a built-in profile, or one from a file.

use std::{
    fmt, io, slice,
    sync::{LazyLock, OnceLock},
};

use borsh::BorshSerialize;
use pawl_certificate::{Hash, Parameters, hash_value};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, value::MapAccessDeserializer},
};

use crate::{Profile, ProfileError};

/// In the order of [`Network::ALL`].
static BUILT_IN_PROFILES: LazyLock<[Profile; 6]> = LazyLock::new(|| {
    [
        include_str!("profiles/litecoin.toml"),
        include_str!("profiles/litecoin-testnet.toml"),
        include_str!("profiles/litecoin-regtest.toml"),
        include_str!("profiles/bitcoin.toml"),
        include_str!("profiles/bitcoin-testnet4.toml"),
        include_str!("profiles/bitcoin-regtest.toml"),
    ]
    .map(|text| Profile::from_toml(text).expect("each built-in profile is valid"))
});

/// The network of `--profile`. A process serves one chain.
static SELECTED_NETWORK: OnceLock<Network> = OnceLock::new();

/// Code reads a network's properties from [`Self::get_profile`], and does not match on the variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Network {
    Litecoin,
    LitecoinTestnet,
    LitecoinRegtest,
    Bitcoin,
    BitcoinTestnet4,
    BitcoinRegtest,
    /// From [`Self::from_profile`].
    Custom(&'static Profile),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownNetwork {
    #[error("it reports a network that is not built in; pass its genesis file as --profile")]
    NotBuiltIn,
    #[error("its network differs from --profile {0}; pass its genesis file as --profile")]
    NotSelected(Network),
}

impl Network {
    /// The built-in networks. Their order is a part of the chain id.
    pub const ALL: [Self; 6] = [
        Self::Litecoin,
        Self::LitecoinTestnet,
        Self::LitecoinRegtest,
        Self::Bitcoin,
        Self::BitcoinTestnet4,
        Self::BitcoinRegtest,
    ];

    /// Validates `profile`. A copy of a built-in profile yields that network, and so the same chain id.
    /// Any other is never freed, so it must come from the operator, not from a peer.
    pub fn from_profile(profile: Profile) -> Result<Self, ProfileError> {
        profile.validate()?;
        match Self::find_built_in(&profile.name) {
            None => Ok(Self::Custom(Box::leak(Box::new(profile)))),
            Some(network) if *network.get_profile() == profile => Ok(network),
            Some(network) => Err(ProfileError::new(
                "name",
                format!("{network} is built in, and has other values; choose another name"),
            )),
        }
    }

    /// Reads the network from the start of a chain id's `preimage`, which the caller has verified. Returns
    /// `None` for another kind of chain. The `node` of a custom profile is empty.
    pub fn from_chain_id_preimage(mut preimage: &[u8]) -> Option<Self> {
        Self::read_preimage(&mut preimage).map(|(network, _)| network)
    }

    /// As [`Self::from_chain_id_preimage`]. Also returns the protocol version, and advances `preimage`.
    pub(crate) fn read_preimage(preimage: &mut &[u8]) -> Option<(Self, u16)> {
        let (domain, version, _name, tag): (String, u16, String, u8) =
            borsh::BorshDeserialize::deserialize(preimage).ok()?;
        if domain != "pawl/bitcoin-genesis" {
            return None;
        }
        if usize::from(tag) != Self::ALL.len() {
            return Some((*Self::ALL.get(usize::from(tag))?, version));
        }
        let profile: Profile = borsh::BorshDeserialize::deserialize(preimage).ok()?;
        profile.validate_chain_fields().ok()?;
        Some((Self::Custom(Box::leak(Box::new(profile))), version))
    }

    /// Makes this the only known network of the process. Only the first call has an effect.
    pub fn select(self) {
        SELECTED_NETWORK.get_or_init(|| self);
    }

    pub fn get_selected() -> Option<Self> {
        SELECTED_NETWORK.get().copied()
    }

    /// Returns the selected network, or else the built-in ones.
    pub fn list_known() -> &'static [Self] {
        SELECTED_NETWORK.get().map_or(&Self::ALL, slice::from_ref)
    }

    pub fn find_built_in(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|network| network.get_profile().name == name)
    }

    /// Searches [`Self::list_known`].
    pub fn find_by_name(name: &str) -> Option<Self> {
        Self::list_known().iter().copied().find(|network| network.get_profile().name == name)
    }

    /// Returns the known network with the `network` and `profile_hash` of `pawl_getWorkChain`.
    pub fn find_reported(name: &str, profile_hash: Option<Hash>) -> Result<Self, UnknownNetwork> {
        let network =
            Self::find_by_name(name).filter(|it| it.compute_profile_hash() == profile_hash);
        network.ok_or(
            Self::get_selected().map_or(UnknownNetwork::NotBuiltIn, UnknownNetwork::NotSelected),
        )
    }

    /// Returns the first byte of the encoding.
    fn get_tag(self) -> usize {
        Self::ALL.iter().position(|network| *network == self).unwrap_or(Self::ALL.len())
    }

    pub fn get_profile(self) -> &'static Profile {
        match self {
            Self::Custom(profile) => profile,
            _ => &BUILT_IN_PROFILES[self.get_tag()],
        }
    }

    /// Returns the hash of the fields that the chain id covers, unless the network is built in.
    pub fn compute_profile_hash(self) -> Option<Hash> {
        matches!(self, Self::Custom(_)).then(|| hash_value("pawl/profile", self.get_profile()))
    }

    pub fn is_regtest(self) -> bool {
        self.get_profile().is_regtest
    }

    pub fn create_default_parameters(self) -> Parameters {
        self.get_profile().create_default_parameters()
    }

    /// Returns the hash of the block at height 0.
    pub fn get_genesis_hash(self) -> Hash {
        self.get_profile().genesis_hash
    }
}

impl fmt::Display for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.get_profile().name)
    }
}

impl BorshSerialize for Network {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.get_tag() as u8])?;
        match self {
            Self::Custom(profile) => borsh::to_writer(writer, profile),
            _ => Ok(()),
        }
    }
}

/// A built-in network is its name, and any other its whole profile.
impl Serialize for Network {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Custom(profile) => Serialize::serialize(profile, serializer),
            _ => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for Network {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NetworkVisitor)
    }
}

/// Unlike an untagged enum, it keeps the path and the cause of an error inside a profile.
struct NetworkVisitor;

impl<'de> de::Visitor<'de> for NetworkVisitor {
    type Value = Network;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "a profile, or one of {}",
            Network::ALL.map(|it| it.to_string()).join(", ")
        )
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Network, E> {
        Network::find_built_in(name)
            .ok_or_else(|| E::invalid_value(de::Unexpected::Str(name), &self))
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<Network, A::Error> {
        let profile = Profile::deserialize(MapAccessDeserializer::new(map))?;
        Network::from_profile(profile).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{constants::genesis_block, p2p::Magic};
    use pawl_certificate::{PROTOCOL_VERSION, encode};
    use serde_json::json;

    use super::*;
    use crate::{WorkHash, convert_hash};

    fn create_fork(edit: impl FnOnce(&mut Profile)) -> Network {
        let mut profile = Profile { name: "fork".into(), ..Network::Bitcoin.get_profile().clone() };
        edit(&mut profile);
        Network::from_profile(profile).unwrap()
    }

    #[test]
    fn default_parameters_of_every_network_are_valid() {
        for network in Network::ALL {
            network.create_default_parameters().validate(PROTOCOL_VERSION).unwrap();
        }
    }

    #[test]
    fn built_in_networks_keep_their_released_encodings() {
        let names =
            "litecoin litecoin-testnet litecoin-regtest bitcoin bitcoin-testnet4 bitcoin-regtest";
        for (tag, name) in (0..).zip(names.split(' ')) {
            let network: Network = serde_json::from_value(json!(name)).unwrap();
            assert_eq!((encode(&network), json!(network)), (vec![tag], json!(name)));
            let profile = Profile::from_toml(&network.get_profile().to_toml()).unwrap();
            assert_eq!(Network::from_profile(profile), Ok(network));
        }
    }

    #[test]
    fn bitcoin_profiles_agree_with_the_bitcoin_crate() {
        for (network, expected) in [
            (Network::Bitcoin, bitcoin::Network::Bitcoin),
            (Network::BitcoinTestnet4, bitcoin::Network::Testnet4),
            (Network::BitcoinRegtest, bitcoin::Network::Regtest),
        ] {
            let block_hash = convert_hash(genesis_block(expected).block_hash());
            assert_eq!(network.get_genesis_hash(), block_hash);
            assert_eq!(Magic::from_bytes(network.get_profile().node.magic), expected.magic());
        }
    }

    #[test]
    fn public_litecoin_networks_need_version_0_21_5_6() {
        let versions = Network::ALL.map(|network| network.get_profile().node.min_version);
        assert_eq!(versions, [210_506, 210_506, 0, 0, 0, 0]);
    }

    #[test]
    fn encoding_of_a_profile_covers_every_field_outside_node() {
        let fork = create_fork(|_| {});
        let expected = "06 04000000666f726b 03000000425443 \
                        000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f \
                        00 01c027090000000000 00 00 020000006263 00 0100000005";
        assert_eq!(const_hex::encode(encode(&fork)), expected.replace(' ', ""));
        assert_eq!(serde_json::from_value::<Network>(json!(fork)).unwrap(), fork);
        assert_eq!(encode(&create_fork(|it| it.node.min_version = 1)), encode(&fork));
        assert_ne!(encode(&create_fork(|it| it.work_hash = WorkHash::Other)), encode(&fork));
    }

    #[test]
    fn reported_network_must_have_a_known_profile() {
        assert_eq!(Network::find_reported("bitcoin", None), Ok(Network::Bitcoin));
        let hash = create_fork(|_| {}).compute_profile_hash();
        for name in ["fork", "bitcoin"] {
            assert_eq!(Network::find_reported(name, hash), Err(UnknownNetwork::NotBuiltIn));
        }
    }
}
