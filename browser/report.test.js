import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import {
  checkPhoneLayout,
  MARKUP,
  openPage,
  outputDirectory,
  runPawl,
  saveScreenshot,
  TEST_OPTIONS,
} from "./support.js";

const createScenario = (duration, absenceDuration) => `
version = 1
description = '${MARKUP}'
duration = "${duration}"
sample_interval = "500ms"
chain = { confirmation_delay = "1s", blocks_per_s = 8, account_count = 20, difficulty = 64 }
traffic = { entry_groups = ["exchange"], duration = "7s", deposits_per_hour = 20_000 }
consumer = { group = "exchange" }

[groups]
exchange = { role = "relay", count = 2, hash_share = 0.5 }
signers = { role = "signer", count = 4, hash_share = 0.5 }

[faults.absence]
start = "3s"
${absenceDuration ? `duration = "${absenceDuration}"` : ""}
target = { seats = 150 }
action = { kind = "pause" }
breaks_quorum = true

[faults.slow-links]
start = "1s"
duration = "1s"
target = { groups = ["exchange"] }
action = { kind = "lag", delay = "20ms" }

[expectations]
block_count = { min = 1 }
"excess_wait_s.max" = { max = 90 }
double_spent_count = { max = 0.004 }
`;

// An absence that lasts until the end leaves deposits uncredited, and their wait is infinite.
for (const [verdict, duration, absenceDuration] of [
  ["Passed", "90s", "3s"],
  ["Failed", "12s", null],
]) {
  test(`report.html agrees with report.json for a run that ${verdict.toLowerCase()}`, TEST_OPTIONS, async (context) => {
    const directory = join(outputDirectory, verdict);
    writeFileSync(`${directory}.toml`, createScenario(duration, absenceDuration));
    const run = runPawl("testnet", "run", `${directory}.toml`, "--output-directory", directory);
    await (verdict === "Passed" ? run : assert.rejects(run, { code: 1 }));
    const [report, series] = ["report.json", "series.json"].map((name) =>
      JSON.parse(readFileSync(join(directory, name))),
    );
    const { page, problems } = await openPage(context, pathToFileURL(join(directory, "report.html")).href);
    await saveScreenshot(page, `report-${verdict.toLowerCase()}`);

    assert.deepEqual(problems, []);
    assert.ok((await page.textContent("#verdict h2")).startsWith(verdict));
    assert.equal(await page.textContent("#verdict p"), MARKUP);
    const violations = await page.locator("#verdict li").allTextContents();
    assert.equal(violations.length, report.violations.length);
    report.violations.forEach((violation, index) => {
      const [, message, timeUs] = /^(?:P\d: )?(.*?)(?:(\d+) us)?$/.exec(violation);
      const [, remainder] = violations[index].split(message);
      if (timeUs) assert.ok(Math.abs(parseFloat(remainder) - (timeUs - series.start_unix_us) / 1e6) < 0.1, remainder);
      else assert.equal(remainder, "");
    });
    const violatedPromises = await page.locator("#promises tr", { hasText: "violated" }).allTextContents();
    assert.deepEqual(violatedPromises, report.passed ? [] : ["P6: Every valid deposit becomes finalviolated"]);
    const faultRows = await page.locator("#faults tr").allInnerTexts();
    assert.deepEqual(
      faultRows.map((row) => row.replaceAll("\u00a0", " ").split("\t").slice(0, 3)),
      [
        ["Fault", "Kind", "Start"],
        ["slow-links", "lag", "1 s"],
        ["absence", "pause", "3 s"],
      ],
    );
    assert.deepEqual(await page.locator("#expectations strong").allTextContents(), [
      "met",
      "met",
      report.passed ? "met" : "missed",
    ]);
    assert.deepEqual(await page.locator('#expectations [data-label="At most"]').allTextContents(), ["", "0.004", "90"]);
    if (!report.passed) {
      const uncreditedCount = report.deposit_count - report.credited_count;
      assert.ok(uncreditedCount > 10, `${uncreditedCount} uncredited deposits, expected more than the list has`);
      const [, violationCount] = /: (\d+) violations, of which 10 are listed/.exec(violations.join()) ?? [];
      assert.ok(violationCount >= uncreditedCount, violations.join("\n"));
    }
    assert.equal(await page.textContent("#figures dd"), `${report.credited_count} of ${report.deposit_count}`);
    assert.doesNotMatch(await page.innerText("body"), /NaN|undefined|null|-0(?![.\d])|\d us\b/);

    assert.equal((await page.locator("#wait .infinite").count()) === 0, report.passed);

    const [{ start_s, end_s }] = series.faults;
    const endTime = series.points.at(-1).time_s;
    for (const id of ["wait", "finality", "unfinalized", "memory"]) {
      const [axis, band, curve] = await Promise.all(
        [".gridline", ".fault", ".series"].map((selector) =>
          page
            .locator(`#${id} ${selector}`)
            .first()
            .evaluate((element) => ({ x: element.getBBox().x, width: element.getBBox().width })),
        ),
      );
      const toTime = (x) => ((x - axis.x) / axis.width) * endTime;
      assert.ok(
        Math.abs(toTime(band.x) - start_s) + Math.abs(toTime(band.x + band.width) - end_s) < 0.01,
        `${id}: the fault's interval`,
      );
      assert.ok(curve.width > 0 || (id === "wait" && !report.passed), `${id}: the curve`);
    }

    await checkPhoneLayout(page);
    await saveScreenshot(page, `report-${verdict.toLowerCase()}-phone`);
  });
}
