//! The requests and responses. Their comments are the descriptions of the OpenAPI document.

use anyhow::{Context as _, Result, ensure};
use hyper::Method;
use pawl_certificate::Address;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::route::{Context, Endpoint, Route};
use crate::{
    ListedAddress, PendingDeposit, RegistrationStart, Role, TransferKey,
    credit_page::{CreditPage, HeldTransferPage, Reader, load_credit_page, load_held_page},
    failure::Refusal,
    parse_address, parse_transfer_key,
    registry::{REGISTRATION_CHUNK_SIZE, load_entries},
};

pub(super) static ROUTES: [Route; 8] = [
    Route::new::<RegisterAddresses>(),
    Route::new::<GetAddress>(),
    Route::new::<ListDescriptors>(),
    Route::new::<ListCredits>(),
    Route::new::<ListHeldTransfers>(),
    Route::new::<ResolveTransfer>(),
    Route::new::<ListPendingDeposits>(),
    Route::new::<ReplayWebhook>(),
];

const MAX_PAGE_ROW_COUNT: usize = 1000;

/// The most rows of the page.
#[derive(Clone, Copy, Deserialize, Serialize, JsonSchema)]
#[serde(try_from = "usize")]
#[schemars(inline, extend("minimum" = 1, "maximum" = MAX_PAGE_ROW_COUNT))]
struct Limit(usize);

impl Default for Limit {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<usize> for Limit {
    type Error = String;

    fn try_from(count: usize) -> Result<Self, String> {
        match count {
            1..=MAX_PAGE_ROW_COUNT => Ok(Self(count)),
            _ => Err(format!("the value is {count}, expected 1 to {MAX_PAGE_ROW_COUNT}")),
        }
    }
}

fn parse_address_field(name: &str, text: &str) -> Result<ListedAddress, Refusal> {
    parse_address(text).context(name.to_owned()).map_err(Refusal::from_invalid)
}

fn parse_key_field(name: &'static str, text: &str) -> Result<TransferKey, Refusal> {
    parse_transfer_key(text).context(name).map_err(Refusal::from_invalid)
}

/// Registers addresses in one transaction, and answers once a restore cannot lose that. Issue them only then. It is safe to
/// repeat. An address that has another role or another label is a conflict, and nothing is registered.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct RegisterAddresses {
    role: Role,
    #[schemars(length(min = 1, max = REGISTRATION_CHUNK_SIZE))]
    addresses: Vec<NewAddress>,
    /// True if nobody knows the addresses yet, so that no earlier checkpoint is scanned for them.
    #[serde(default)]
    is_unused: bool,
    /// Ignore the transfers below this checkpoint, `HEIGHT` or `CHAIN_ID:HEIGHT`, also future ones. It is
    /// no block height. By default all count.
    #[serde(default)]
    from: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct NewAddress {
    /// Base58, Bech32 or hexadecimal.
    address: String,
    /// Up to 128 bytes without control characters, such as a customer's id. Later transfers have it.
    #[serde(default)]
    label: Option<String>,
}

#[derive(Serialize, JsonSchema)]
struct Registration {
    /// The checkpoint from which the addresses count.
    from: String,
}

impl Endpoint for RegisterAddresses {
    const METHOD: Method = Method::POST;
    const PATH: &str = "/v1/addresses";
    const OPERATION_ID: &str = "registerAddresses";
    type Response = Registration;

    fn handle_request(self, context: Context) -> Result<Registration> {
        let count = self.addresses.len();
        ensure!(
            (1..=REGISTRATION_CHUNK_SIZE).contains(&count),
            Refusal::Invalid(format!(
                "addresses has {count} elements, expected 1 to {REGISTRATION_CHUNK_SIZE}"
            ))
        );
        let start = match (self.is_unused, self.from) {
            (false, None) => RegistrationStart::Earliest,
            (true, None) => RegistrationStart::Unused,
            (false, Some(text)) => RegistrationStart::From(
                text.parse()
                    .map_err(|error: anyhow::Error| Refusal::from_invalid(error.context("from")))?,
            ),
            (true, Some(_)) => {
                Err(Refusal::Invalid("is_unused and from exclude each other".into()))?
            }
        };
        let (mut addresses, mut labels) = (Vec::new(), Vec::new());
        for (index, NewAddress { address, label }) in self.addresses.into_iter().enumerate() {
            let address = parse_address_field(&format!("addresses[{index}].address"), &address)?;
            labels.extend(label.map(|label| (address.0, label)));
            addresses.push(address);
        }
        let from =
            context.operator.register_labeled_addresses(addresses, labels, self.role, start)?;
        Ok(Registration { from: from.to_string() })
    }
}

/// Returns how an address is registered.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct GetAddress {
    /// Base58, Bech32 or hexadecimal.
    address: String,
}

#[derive(Serialize, JsonSchema)]
struct RegisteredAddress {
    /// The address as transfers have it.
    recipient: Address,
    role: Role,
    /// The checkpoint from which its transfers count.
    from: String,
    /// The label with which the address was registered.
    label: Option<String>,
    descriptor_label: Option<String>,
    descriptor_id: Option<i64>,
    derivation_index: Option<u32>,
}

impl Endpoint for GetAddress {
    const METHOD: Method = Method::GET;
    const PATH: &str = "/v1/addresses";
    const OPERATION_ID: &str = "getAddress";
    type Response = RegisteredAddress;

    fn handle_request(self, context: Context) -> Result<RegisteredAddress> {
        let (recipient, _) = parse_address_field("address", &self.address)?;
        let (mut entries, state) = context
            .operator
            .store
            .read_state(|store, state| Ok((load_entries(store, &state, [recipient])?, state)))?;
        let entry = entries.remove(&recipient);
        let entry = entry.ok_or(Refusal::NotFound("the address is not registered".into()))?;
        Ok(RegisteredAddress {
            recipient,
            role: entry.role,
            from: state.name_position(entry.first_position.max(state.first_position)).to_string(),
            descriptor_id: entry.derivation.map(|it| it.descriptor_id),
            derivation_index: entry.get_derivation_index(),
            label: entry.label,
            descriptor_label: entry.descriptor_label,
        })
    }
}

/// Lists the descriptors, and how far each is registered.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListDescriptors {}

#[derive(Serialize, JsonSchema)]
struct DescriptorList {
    descriptors: Vec<Descriptor>,
}

#[derive(Serialize, JsonSchema)]
struct Descriptor {
    id: i64,
    /// With one path, keys of BIP 32 and a checksum, as `deriveaddresses` of a node accepts it.
    descriptor: String,
    role: Role,
    label: Option<String>,
    lookahead: u32,
    /// One more than the greatest index that is paid, or whose address you have registered.
    used_count: u32,
    /// Every index below it is registered. Issue no other.
    registered_count: u32,
}

impl Endpoint for ListDescriptors {
    const METHOD: Method = Method::GET;
    const PATH: &str = "/v1/descriptors";
    const OPERATION_ID: &str = "listDescriptors";
    type Response = DescriptorList;

    fn handle_request(self, context: Context) -> Result<DescriptorList> {
        let state = context.operator.store.read_state(|_, state| Ok(state))?;
        let descriptors = state.descriptors.into_iter().map(|record| Descriptor {
            id: record.id,
            descriptor: record.text,
            role: record.role,
            label: record.label,
            lookahead: record.lookahead,
            used_count: record.used_count,
            registered_count: record.registered_count,
        });
        Ok(DescriptorList { descriptors: descriptors.collect() })
    }
}

/// Lists the credits in commit order. It omits those that must not be booked: the ones that a recovery has
/// lost, the disputed ones, and the ones whose recipient is no longer a deposit address.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListCredits {
    /// The `last_id` of the previous page.
    #[serde(default)]
    after_id: i64,
    #[serde(default)]
    limit: Limit,
    /// Only the credits of this recipient.
    #[serde(default)]
    address: Option<String>,
}

impl Endpoint for ListCredits {
    const METHOD: Method = Method::GET;
    const PATH: &str = "/v1/credits";
    const OPERATION_ID: &str = "listCredits";
    type Response = CreditPage;

    fn handle_request(self, context: Context) -> Result<CreditPage> {
        let address = self.address.map(|text| parse_address_field("address", &text)).transpose()?;
        load_credit_page(
            &mut context.operator.store,
            Reader::Api,
            context.own_addresses,
            address.map(|it| it.0),
            self.after_id,
            self.limit.0,
        )
    }
}

/// Lists the transfers from your own addresses to deposit addresses that await a decision.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListHeldTransfers {
    /// The `last_id` of the previous page. Start each pass at 0, because a change of role can hold earlier rows.
    #[serde(default)]
    after_id: i64,
    #[serde(default)]
    limit: Limit,
}

impl Endpoint for ListHeldTransfers {
    const METHOD: Method = Method::GET;
    const PATH: &str = "/v1/held-transfers";
    const OPERATION_ID: &str = "listHeldTransfers";
    type Response = HeldTransferPage;

    fn handle_request(self, context: Context) -> Result<HeldTransferPage> {
        load_held_page(&mut context.operator.store, self.after_id, self.limit.0)
    }
}

/// Decides a held transfer. It is safe to repeat. A credit is permanent.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ResolveTransfer {
    /// The transfer's `key`.
    key: String,
    decision: Decision,
}

/// `credit` moves the transfer to the credits. `internal` ends the hold without a credit.
#[derive(Clone, Copy, PartialEq, Deserialize, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Decision {
    Credit,
    Internal,
}

#[derive(Serialize, JsonSchema)]
struct Resolution {
    /// The id of the credit, or null for `internal`. Book the credit when a page or the webhook delivers it.
    credit_id: Option<i64>,
}

impl Endpoint for ResolveTransfer {
    const METHOD: Method = Method::POST;
    const PATH: &str = "/v1/held-transfers/resolve";
    const OPERATION_ID: &str = "resolveTransfer";
    type Response = Resolution;

    fn handle_request(self, context: Context) -> Result<Resolution> {
        let key = parse_key_field("key", &self.key)?;
        let should_credit = self.decision == Decision::Credit;
        let row = context.operator.resolve_transfer(key, should_credit)?;
        Ok(Resolution { credit_id: should_credit.then_some(row.id) })
    }
}

/// Lists the deposits that are not final, by a node's word and in the order of their keys. They are for display,
/// and must not be credited. The instance needs `--pending-deposits`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListPendingDeposits {
    /// The `next_key` of the previous page.
    #[serde(default)]
    after_key: Option<String>,
    #[serde(default)]
    limit: Limit,
    /// Only the deposits to this recipient.
    #[serde(default)]
    address: Option<String>,
}

#[derive(Serialize, JsonSchema)]
struct PendingDepositPage {
    pending_deposits: Vec<PendingDeposit>,
    /// The `after_key` of the next page, or null if this is the last.
    next_key: Option<String>,
}

impl Endpoint for ListPendingDeposits {
    const METHOD: Method = Method::GET;
    const PATH: &str = "/v1/pending-deposits";
    const OPERATION_ID: &str = "listPendingDeposits";
    type Response = PendingDepositPage;

    fn handle_request(self, context: Context) -> Result<PendingDepositPage> {
        ensure!(
            context.config.should_track_pending,
            Refusal::Conflict("the service has no --pending-deposits".into())
        );
        let address = self.address.map(|text| parse_address_field("address", &text)).transpose()?;
        let key = self.after_key.map(|text| parse_key_field("after_key", &text)).transpose()?;
        let Limit(limit) = self.limit;
        let mut pending_deposits =
            context.operator.list_pending_deposits(address.map(|it| it.0), key, limit + 1)?;
        let last_key = pending_deposits.get(limit).map(|_| pending_deposits[limit - 1].get_key());
        pending_deposits.truncate(limit);
        let next_key = last_key.map(|(hash, index)| format!("{hash}:{index}"));
        Ok(PendingDepositPage { pending_deposits, next_key })
    }
}

/// Makes this instance's webhook continue with the credits after an id.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ReplayWebhook {
    /// The id of the last credit that the receiver has, or 0.
    after_id: i64,
}

#[derive(Serialize, JsonSchema)]
struct Replay {
    after_id: i64,
}

impl Endpoint for ReplayWebhook {
    const METHOD: Method = Method::POST;
    const PATH: &str = "/v1/webhook/replay";
    const OPERATION_ID: &str = "replayWebhook";
    type Response = Replay;

    fn handle_request(self, context: Context) -> Result<Replay> {
        let url = context
            .config
            .webhook
            .as_ref()
            .map(|it| &it.url)
            .ok_or(Refusal::Conflict("the service has no --webhook-url".into()))?;
        context.operator.replay_webhook(url, self.after_id)?;
        Ok(Replay { after_id: self.after_id })
    }
}
