// The pages about several jobs. tests/cli/web.rs starts a cluster of three and runs this.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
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

test('the nodes that hurt jobs come first, and lead to those jobs', async () => {
  const { answer, nodes } = await command('nodes');
  await open('/nodes');
  assert.ok((await text(region('Hosts'))).includes(answer));
  assert.match(await text(region('Hosts').locator('tbody tr')), /^host3\t.*2 of 3.*friday.*tuesday/s);
  await page.getByRole('link', { name: 'All 8 hosts' }).click();
  await arrive(/all=true/);
  assert.deepEqual(await page.locator('td:first-child').allInnerTexts(), nodes.map(({ host }) => host));
  await page.getByRole('link', { name: 'Sort by jobs hurt' }).click();
  await page.getByRole('link', { name: 'Sort by time lost' }).waitFor();
  const byJobs = nodes.toSorted((one, other) => other.jobs_hurt - one.jobs_hurt);
  assert.deepEqual(await page.locator('td:first-child').allInnerTexts(), byJobs.map(({ host }) => host));
  await page.getByLabel('Only jobs').fill('soon');
  await page.keyboard.press('Enter');
  assert.match(await text(page.getByRole('alert')), /soon/);
});

test('a running job shows its findings as they come, and leads to a snapshot that stays', async () => {
  const stalls = Array.from({ length: 40 }, (_, at) => `--stall rank=5,step=${10 * at + 8},for=900ms`);
  const running = spawn(process.env.RIPPLECAST, `generate ocean --name now --ranks 16 --steps 400 --pace ${stalls.join(' ')}`.split(' '), { stdio: 'ignore' });
  try {
    await open('/');
    await page.getByRole('link', { name: 'now', exact: true }).click();
    await page.getByLabel('Findings').getByText('Rank 5').first().waitFor();
    assert.match(await text(), /✓ running.*Last complete step\n\d+/s);
    assert.equal(await page.locator('#step-chart').count(), 1);
    await page.getByRole('button', { name: 'Keep a snapshot' }).click();
    await page.getByRole('link', { name: 'Open the recording' }).click();
    await arrive(/runs\/run-/);
    await page.getByLabel('Findings').getByText('Rank 5').first().waitFor();
    assert.match(await text(page.locator('h1')), /^now@\d/);
  } finally {
    running.kill();
  }
});

test('a job that has ended leads to its recording', async () => {
  await open('/traces/friday/watch');
  await page.getByRole('link', { name: 'Open the recording' }).click();
  await arrive(new RegExp(`runs/${(await command('wait friday')).run}~[0-9a-f]{8}$`));
});
