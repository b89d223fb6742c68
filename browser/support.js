import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export const TEST_OPTIONS = { timeout: 600_000 };
export const WAIT_TIMEOUT_MS = 120_000;
/** Would add an element and run a script if it were parsed as HTML. */
export const MARKUP = `</script><img id="injected" src="x" onerror="alert(1)">`;

const CHROMIUM_FLAGS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
];
const pawlBinary = process.env.PAWL_BINARY;
assert.ok(pawlBinary, "set PAWL_BINARY to the absolute path of the pawl binary");

export const outputDirectory = mkdtempSync(join(tmpdir(), "pawl-browser-"));
process.on("exit", () => rmSync(outputDirectory, { recursive: true, force: true }));

export const runPawl = async (...args) =>
  (await promisify(execFile)(pawlBinary, args.map(String), { cwd: outputDirectory })).stdout;

/** Starts `pawl` until `stop` is called or the test ends. */
export function startPawl(context, ...args) {
  const child = spawn(pawlBinary, args, { stdio: ["ignore", "pipe", "ignore"] });
  const exited = once(child, "exit");
  const stop = () => {
    child.kill("SIGINT");
    return exited;
  };
  context.after(stop);
  return { stdout: child.stdout, stop };
}

/** Opens `url` in Chromium. `problems` collects script errors, dialogs, policy violations and requests to other origins. */
export async function openPage(context, url) {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: CHROMIUM_FLAGS });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(WAIT_TIMEOUT_MS);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(dialog.message()) && dialog.dismiss());
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted|attribute/.test(message.text()) && problems.push(message.text()),
  );
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  return { page, problems };
}

/** Saves a screenshot if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Asserts that a phone shows all of the page without horizontal scrolling, and no text below 10 px. */
export async function checkPhoneLayout(page) {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() =>
    [...document.querySelectorAll("svg[viewBox]")].every((svg) => svg.viewBox.baseVal.width < 390),
  );
  const hiddenTexts = await page.evaluate(() => {
    const isHidden = (element) => {
      const { left, right, width } = element.getBoundingClientRect();
      const limits = (element.ownerSVGElement ?? document.documentElement).getBoundingClientRect();
      const isSmall =
        element.tagName === "text" && parseFloat(getComputedStyle(element).fontSize) * element.getScreenCTM().a < 10;
      return width > 0 && (left < limits.left - 1 || right > limits.right + 1 || isSmall);
    };
    return [...document.body.querySelectorAll("*")].filter(isHidden).map((element) => element.outerHTML.slice(0, 200));
  });
  assert.deepEqual(hiddenTexts, []);
}
