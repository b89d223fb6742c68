//! Reads the addresses in a call's parameters.

use std::fmt::Display;

use pawl_api::{AddressText, RpcError};
use pawl_bitcoin::{Network, map_script};
use pawl_certificate::Address;

/// The network whose own format is accepted besides hexadecimal. `None` on the built-in chain.
#[derive(Clone, Copy)]
pub(crate) struct AddressFormat(pub Option<Network>);

impl AddressFormat {
    pub const BUILT_IN: Self = Self(None);

    pub fn parse_address(
        self,
        parameter: impl Display,
        AddressText(text): &AddressText,
    ) -> Result<Address, RpcError> {
        let is_hexadecimal =
            text.starts_with("0x") || text.bytes().all(|it| it.is_ascii_hexdigit());
        let result = match self.0.filter(|_| !is_hexadecimal) {
            Some(network) => (network.parse_address(text))
                .map(|script| map_script(&script))
                .map_err(|error| error.to_string()),
            None => text.parse(),
        };
        result.map_err(|reason| RpcError::for_parameter(&parameter.to_string(), reason))
    }
}
