//! Stores and serves the bytes that hash to the chain id, since a node keeps no genesis in memory. Rule V11.

use pawl_api::{
    ErrorCode, PreimagePage, RpcError, limits::MAX_PREIMAGE_PAGE_BYTES, methods::GetChainIdPreimage,
};
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table};

use crate::{engine_handle::QueryResult, view::NodeView};

/// Written after the pages.
const PAGE_COUNT_KEY: &[u8] = b"rpc/chain_id_preimage";

fn create_page_key(page_index: u32) -> Vec<u8> {
    [PAGE_COUNT_KEY, &page_index.to_be_bytes()].concat()
}

pub fn has_chain_id_preimage(store: &dyn StoreReader) -> StoreResult<bool> {
    Ok(store.load::<u32>(Table::Metadata, PAGE_COUNT_KEY)?.is_some())
}

/// Calls `encode_preimage` only if `store` lacks its result. Repeating it after a crash is safe.
pub fn ensure_chain_id_preimage(
    store: &dyn Store,
    encode_preimage: impl FnOnce() -> Vec<u8>,
) -> StoreResult<()> {
    if has_chain_id_preimage(store)? {
        return Ok(());
    }
    let (preimage, mut page_count) = (encode_preimage(), 0);
    for page in preimage.chunks(MAX_PREIMAGE_PAGE_BYTES) {
        let mut batch = Batch::default();
        batch.put(Table::Metadata, &create_page_key(page_count), &page);
        store.write(batch)?;
        page_count += 1;
    }
    let mut batch = Batch::default();
    batch.put(Table::Metadata, PAGE_COUNT_KEY, &page_count);
    store.write(batch)
}

pub(crate) fn get_chain_id_preimage(
    view: &NodeView,
    GetChainIdPreimage { page_index }: GetChainIdPreimage,
) -> QueryResult<PreimagePage> {
    let page_count = view.snapshot.load(Table::Metadata, PAGE_COUNT_KEY)?;
    let page_count: u32 = page_count.ok_or_else(|| {
        RpcError::new(ErrorCode::Syncing, "the node has not stored its genesis yet")
    })?;
    let page_index = page_index.unwrap_or(0);
    if page_index >= page_count {
        return Err(RpcError::for_parameter(
            "page_index",
            format!("expected less than {page_count}"),
        )
        .into());
    }
    let key = create_page_key(page_index);
    let page = view.snapshot.load::<Vec<u8>>(Table::Metadata, &key)?;
    let page =
        page.ok_or_else(|| StoreError::corrupt_row(Table::Metadata, &key, "it is missing"))?;
    Ok(PreimagePage { data: const_hex::encode_prefixed(page), page_count })
}
