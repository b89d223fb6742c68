/** The user information, path and query of an RPC URL may hold a password or a key. */
import { unescape } from "node:querystring";

const REDACTED = "***";
/** A shorter component of a URL, such as `v1` or `rpc`, also occurs in text by chance. */
const MIN_SECRET_LENGTH = 6;

/** Returns null unless `url` is an HTTP or HTTPS URL. The error of `new URL` would include its input. */
function parseUrl(url: string): URL | null {
  const parsed = URL.canParse(url) ? new URL(url) : null;
  return parsed && /^https?:$/.test(parsed.protocol) ? parsed : null;
}

/** Returns `url` without anything but its scheme, host and port. */
export function redactUrl(url: string): string {
  const parsed = parseUrl(url);
  if (!parsed) return REDACTED;
  const resource = parsed.pathname + parsed.search + parsed.hash;
  // The apparent host may be the start of a password that contains a delimiter.
  if (resource.includes("@")) return `${parsed.protocol}//${REDACTED}`;
  if (resource !== "/") return `${parsed.origin}/${REDACTED}`;
  return url.includes("@") ? parsed.origin : url;
}

/** Returns `text`, such as a proxy's error message, without the secret components of `url`. */
export function redactText(url: string, text: string): string {
  const { username, password, pathname, searchParams } = new URL(url);
  return [username, password, ...pathname.split("/"), ...Array.from(searchParams, ([name, value]) => value || name)]
    .flatMap((secret) => [secret, unescape(secret)])
    .filter((secret) => secret.length >= MIN_SECRET_LENGTH)
    .reduce((result, secret) => result.replaceAll(secret, REDACTED), text);
}

/** Moves the user information of `url` to a header, because `fetch` refuses it with an error that quotes it. */
export function createRequestTarget(url: string): { target: URL; headers: Record<string, string> } {
  const target = parseUrl(url);
  if (!target) throw new TypeError("an RPC URL is invalid, expected one such as http://127.0.0.1:7401");
  const credentials = `${unescape(target.username)}:${unescape(target.password)}`;
  target.username = target.password = "";
  const authorization = `Basic ${Buffer.from(credentials).toString("base64")}`;
  return { target, headers: credentials === ":" ? {} : { authorization } };
}
