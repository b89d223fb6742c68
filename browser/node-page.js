// Reads and operates the node's page.
import assert from "node:assert/strict";
import { join } from "node:path";
import { outputDirectory, runPawl } from "./support.js";

/** Returns a function that passes the node's answers to `method` through `rewrite` until `subtest` ends. */
export function createAnswerRewriter(page, url) {
  return async (subtest, method, rewrite) => {
    subtest.after(() => page.unrouteAll({ behavior: "wait" }));
    await page.route(`${url}/`, async (route) => {
      if (route.request().postDataJSON()?.method !== method) return route.fallback();
      const json = await (await route.fetch()).json();
      await rewrite(json);
      await route.fulfill({ json });
    });
  };
}

export async function submitLookup(page, query) {
  await page.fill("#query", query);
  await page.click("#lookup button");
}

/** Returns the text of the first answer to `query` that is no failure of the node. */
export async function readLookup(page, query) {
  await submitLookup(page, query);
  return page.locator("#lookup-result", { hasNotText: /Looking up|Searching|The lookup failed/ }).textContent();
}

/** Returns the times after the last "Creditable" in `text`, in Unix milliseconds. */
export const parseCreditTimes = (text) =>
  text
    .split("Creditable")
    .at(-1)
    .match(/\d{4}-\d\d-\d\d [\d:]{8} UTC/g)
    .map(Date.parse);

export const readLag = (page) =>
  page.locator("#figures div", { hasText: "Finality lag" }).locator("strong").textContent();

/** Downloads the files of the lookup, and returns the output of the command that it shows. */
export async function verifyDownloads(page) {
  for (const link of await page.locator("#lookup-result a").all()) {
    const [download] = await Promise.all([page.waitForEvent("download"), link.click()]);
    await download.saveAs(join(outputDirectory, download.suggestedFilename()));
  }
  const [program, ...args] = (await page.textContent("#lookup-result .command")).split(" ");
  assert.equal(program, "pawl");
  return runPawl(...args);
}

export const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Asserts that the finality line has every final block to its left and every other to its right. Returns their numbers. */
export async function checkFinalityLine(page) {
  const { lineX, width, finalXs, unfinalizedXs } = await page.locator("#dag").evaluate((svg) => {
    const listXs = (selector) => [...svg.querySelectorAll(selector)].map((element) => element.getBBox().x);
    return {
      lineX: listXs("#finality-line")[0],
      width: svg.viewBox.baseVal.width,
      finalXs: listXs(".block.final"),
      unfinalizedXs: listXs(".block.unfinalized"),
    };
  });
  assert.ok(
    finalXs.every((x) => x > 0 && x < lineX),
    `final blocks at ${finalXs}, line at ${lineX}`,
  );
  assert.ok(
    unfinalizedXs.every((x) => x > lineX && x < width),
    `unfinalized blocks at ${unfinalizedXs}, line at ${lineX}`,
  );
  return [finalXs.length, unfinalizedXs.length];
}
