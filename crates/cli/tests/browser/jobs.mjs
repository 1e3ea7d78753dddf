// The pages about several jobs. tests/cli/web.rs starts a cluster of three and runs this.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { command } from './browser.mjs';
import { arrive, importGroups, open, openFile, page, region, text } from './reader.mjs';

/** A job in which node 3 is slower by `extraNs`. */
const job = (name, extraNs, flags) =>
  importGroups(name, [{ ranks: [...Array(16).keys()], steps: 40, workNs: (rank, step) => 2e6 + ((rank * 7 + step * 13) % 11) * 1000 + (rank >> 1 === 3 ? extraNs : 0) }], flags, 'host');
await job('monday', 0, '--label case=<b>small');
await job('tuesday', 1e6, '--label case=<b>small --label build=2');
await job('friday', 2e6, '--label case=large');

test('a label selects its traces', async () => {
  const listed = () => page.locator('[id^=trace-]').allInnerTexts();
  await open('/');
  await page.getByRole('link', { name: 'case=<b>small' }).first().click();
  await arrive(/label=/);
  assert.deepEqual(await listed(), ['tuesday', 'monday']);
  await page.getByRole('link', { name: 'All traces' }).click();
  await arrive(/#\/$/);
  assert.deepEqual(await listed(), ['friday', 'tuesday', 'monday']);
});

test('a recording leads to its diff from another, whose report says the same', async () => {
  await open('/runs/tuesday');
  await page.getByRole('link', { name: 'Compare with another' }).click();
  await page.getByLabel('Old').fill('monday');
  await page.keyboard.press('Enter');
  await arrive(/old=monday/);
  const shown = await text(region('What changed'));
  assert.ok(shown.includes((await command('diff monday tuesday')).answer));
  assert.match(shown, /\+\d+\.\d+ [mu]s a step\n.*on host3/s);
  assert.equal(await page.locator('canvas').count(), 2);
  await command('report tuesday --against monday --output diff.html');
  const report = await openFile('diff.html');
  assert.equal(await text(report.getByRole('region', { name: 'What changed' })), shown);
  assert.equal(await report.locator('canvas').count(), 2);
  await open('/diff?old=sunday&new=tuesday');
  assert.match(await text(page.getByRole('alert')), /no trace "sunday"/);
});
