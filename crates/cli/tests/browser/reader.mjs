// One browser on one `ripplecast ui` for a file of tests, and what a reader does with it.

import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { after, afterEach } from 'node:test';
import { pathToFileURL } from 'node:url';
import { command, settled, startBrowser, startUi } from './browser.mjs';

export const [browser, ui] = await Promise.all([startBrowser(), startUi()]);
after(() => Promise.all([browser.close(), ui.stop()]));

/** Exceptions, breaches of the security policy, and requests to anywhere else. */
export const faults = [];
afterEach(() => assert.deepEqual(faults.splice(0), []));

export async function newPage(url, options = {}) {
  const own = await (await browser.newContext({ viewport: { width: 1280, height: 1000 }, ...options })).newPage();
  own.setDefaultTimeout(60_000);
  own.on('pageerror', (error) => faults.push(error.stack));
  own.on('console', (message) => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  own.on('request', (request) => new URL(request.url()).origin !== new URL(url).origin && faults.push(request.url()));
  await own.goto(url);
  return own;
}

/** Opens a report, which must ask for nothing outside itself. */
export async function openFile(name, options = {}) {
  const url = `${pathToFileURL(name)}`;
  const own = await newPage(url, { offline: true, ...options });
  if (options.javaScriptEnabled !== false) await settled(own);
  return own;
}

export const page = await newPage(ui.url);
export const text = async (where = page.locator('main')) => (await where.innerText()).replaceAll('\u00a0', ' ');
export const region = (name) => page.getByRole('region', { name });
export const tip = (chart) => text(page.locator(`#${chart} .tip`));

export async function open(view) {
  await page.goto(ui.at(view));
  await settled(page);
}

export async function arrive(pattern) {
  await page.waitForURL(pattern);
  await settled(page);
}

/** After a rank's cell has been opened, goes on to its wait, or to its longest if it did not wait there. */
export async function askAboutCell() {
  const longest = page.getByRole('link', { name: 'Ask about its longest wait' });
  await longest.or(region('Ask about a step')).first().waitFor();
  if (await longest.count()) await longest.click();
  await arrive(/why/);
}

export async function press(...keys) {
  for (const key of keys) await page.keyboard.press(key);
}

/** Imports a table in which each group of ranks computes and then meets at a barrier, step by step. */
export async function importGroups(name, groups, flags = '', host = '') {
  const rows = ['rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request'];
  groups.forEach(({ ranks, steps, workNs }, comm) => {
    for (let step = 0, start = 0; step < steps; step++) {
      const end = start + Math.max(...ranks.map((rank) => workNs(rank, step))) + 1000;
      for (const rank of ranks) {
        const done = start + workNs(rank, step);
        rows.push(`${rank},${host}${rank >> 1},${step},compute,work,${start},${done},,,,,`, `${rank},${host}${rank >> 1},${step},barrier,sync,${done},${end},,,${comm},0,`);
      }
      start = end;
    }
  });
  writeFileSync(`${name}.csv`, rows.join('\n'));
  await command(`import ${name}.csv --name ${name} ${flags}`.trim());
}

/** The texts that the next view writes on its canvases. The page's `places` has each with its chart, x and y. */
export async function written(view) {
  await page.evaluate(() => {
    const { prototype } = CanvasRenderingContext2D;
    globalThis.fillText ??= prototype.fillText;
    globalThis.texts = [];
    globalThis.places = [];
    prototype.fillText = function (...given) {
      globalThis.texts.push(given[0]);
      globalThis.places.push([this.canvas.parentElement.id, ...given]);
      globalThis.fillText.apply(this, given);
    };
  });
  await open(view);
  return page.evaluate(() => globalThis.texts);
}

/** The heat map's tip, once it has the step of the rank under the cursor. */
export async function rankTip() {
  await page.locator('#heat-map .tip', { hasText: 'step' }).waitFor();
  return tip('heat-map');
}

/** Edits the replies to some calls while `act` runs. */
export async function withReplies(calls, edit, act) {
  await page.route(calls, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    edit(json);
    await route.fulfill({ response, json });
  });
  await act().finally(() => page.unrouteAll({ behavior: 'ignoreErrors' }));
}
