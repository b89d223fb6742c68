//! The bytes and the JSON of a genesis, whose fields depend on its version.

use std::io;

use borsh::BorshSerialize;
use pawl_certificate::{Amount, BlockId, Parameters, Seats};
use serde::{Serialize, Serializer};

use crate::{Genesis, GenesisAccount, GenesisStake, Recovery};

#[derive(BorshSerialize, Serialize)]
struct ParametersV1 {
    difficulty: u64,
    confirmation_delay_ms: u64,
    inclusion_grace_ms: u64,
    max_epoch_blocks: u32,
    seat_count: Seats,
    cohort_count: u32,
    term_length: u64,
    evidence_terms: u64,
    minimum_stake: Amount,
}

#[derive(BorshSerialize, Serialize)]
struct GenesisV1<'a> {
    version: u16,
    name: &'a str,
    parameters: ParametersV1,
    accounts: &'a [GenesisAccount],
    stakes: &'a [GenesisStake],
}

#[derive(BorshSerialize, Serialize)]
struct GenesisV2<'a> {
    version: &'a u16,
    name: &'a str,
    #[borsh(serialize_with = "write_parameters")]
    #[serde(serialize_with = "serialize_parameters")]
    parameters: (u16, &'a Parameters),
    accounts: &'a [GenesisAccount],
    stakes: &'a [GenesisStake],
    time_ms: &'a u64,
    anchor: &'a Option<BlockId>,
    recovery: &'a Option<Recovery>,
}

fn write_parameters(
    (version, parameters): &(u16, &Parameters),
    writer: &mut impl io::Write,
) -> io::Result<()> {
    parameters.write_version(*version, writer)
}

fn serialize_parameters<S: Serializer>(
    (_, parameters): &(u16, &Parameters),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Serialize::serialize(parameters, serializer)
}

impl<'a> From<&'a Genesis> for GenesisV1<'a> {
    fn from(Genesis { name, parameters, accounts, stakes, .. }: &'a Genesis) -> Self {
        let parameters = ParametersV1 {
            difficulty: parameters.difficulty,
            confirmation_delay_ms: parameters.confirmation_delay_ms,
            inclusion_grace_ms: parameters.inclusion_grace_ms,
            max_epoch_blocks: parameters.max_epoch_blocks,
            seat_count: parameters.seat_count,
            cohort_count: parameters.cohort_count,
            term_length: parameters.term_length,
            evidence_terms: parameters.evidence_terms,
            minimum_stake: parameters.minimum_stake,
        };
        Self { version: 1, name, parameters, accounts, stakes }
    }
}

impl<'a> From<&'a Genesis> for GenesisV2<'a> {
    fn from(genesis: &'a Genesis) -> Self {
        let Genesis { version, name, parameters, accounts, stakes, time_ms, anchor, recovery } =
            genesis;
        let parameters = (*version, parameters);
        Self { version, name, parameters, accounts, stakes, time_ms, anchor, recovery }
    }
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.version {
            1 => borsh::to_writer(writer, &GenesisV1::from(self)),
            _ => borsh::to_writer(writer, &GenesisV2::from(self)),
        }
    }
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.version {
            1 => Serialize::serialize(&GenesisV1::from(self), serializer),
            _ => Serialize::serialize(&GenesisV2::from(self), serializer),
        }
    }
}
