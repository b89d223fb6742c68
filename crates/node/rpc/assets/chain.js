// The chain that the page shows. Every view's state belongs to it, so another chain id reloads the page.
import { formatInteger, getElement } from "./dom.js";
import { callRpc } from "./rpc.js";

const UNITS_PER_COIN = 100_000_000n;
const COIN_DECIMAL_COUNT = 8;

/** After a reload for another chain: the `previousChainId`, and the lookup's `query`. */
export const resetState = history.state;
history.replaceState(null, "");

let chainId = null;
/** Such as `litecoin-regtest`. Null on the built-in chain. */
export let network = null;
export let hasMweb = false;
let unit = null;

/** Returns false if `status` is of another chain than the earlier ones. The page then reloads. */
export async function checkChain(status) {
  if (chainId === null) {
    if (status.work_chain) ({ network, unit, has_mweb: hasMweb } = await callRpc("pawl_getWorkChain"));
    chainId = status.chain_id;
  }
  if (status.chain_id === chainId) return true;
  history.replaceState({ previousChainId: chainId, query: getElement("query").value }, "");
  location.reload();
  return false;
}

/** Formats a decimal string of the chain's smallest units exactly. The built-in chain has no other unit. */
export function formatAmount(amount) {
  if (!network) return formatInteger(amount);
  const fraction = (BigInt(amount) % UNITS_PER_COIN).toString().padStart(COIN_DECIMAL_COUNT, "0");
  return `${formatInteger(BigInt(amount) / UNITS_PER_COIN)}.${fraction} ${unit}`;
}
