// The pages are true of every step group, and of every state of a trace. tests/cli/web.rs runs this on an empty home.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { command } from './browser.mjs';
import { importGroups, open, page, press, region, text, tip, withReplies } from './reader.mjs';

await importGroups('pair', [
  { ranks: [0, 1, 2, 3, 4, 5], steps: 30, workNs: () => 2e6 },
  { ranks: [6, 7], steps: 10, workNs: () => 7e6 },
]);
await importGroups('late', [{ ranks: [0, 1, 2, 3], steps: 13, workNs: (rank, step) => (step === 8 && rank < 2 ? 100e6 + rank * 200e6 : 2e6) }]);

test('a sweep shows each value for a second step group, and in the lists of runs', async () => {
  const { run } = await command('run pair --slow-compute rank=6..7 --sweep slow-compute.by=10%,50%');
  for (const group of ['', '?group=1']) {
    await open(`/runs/${run}${group}`);
    assert.match(await text(region('Result')), /6\.\.7[^.]* would take 7\.701 ms to 10\.50 ms instead of 7\.001 ms/);
  }
  assert.match(await text(page.getByRole('row', { name: /^50%/ })), /10\.50 ms \+49\.99%/);
  await page.locator('#step-chart').focus();
  assert.match(await tip('step-chart'), /50%: 10\.50 ms/);
  await open('/runs');
  assert.match(await text(page.getByRole('row', { name: run })), /\+10\.00% to \+49\.99%/);
  assert.match(`${execFileSync(process.env.RIPPLECAST, ['runs'])}`, /whole run \+10\.00% to \+49\.99%/);
});

test('a map of nodes has only those of its step group', async () => {
  await open('/runs/pair?group=1&by=node');
  await page.locator('#heat-map').focus();
  await press('ArrowUp', 'ArrowUp', 'ArrowUp');
  assert.match(await tip('heat-map'), /^Node 3, /);
});

test('a stall says what its excess is of', async () => {
  await open('/runs/late');
  assert.match(await text(region('Stalls')), /Over the usual.*\+298\.0 ms\sin the step/s);
});

test('a stall opens though its server is of release 0.5.0', async () => {
  const strip = ({ stalls }) => stalls.forEach((stall) => ['why_step', 'why_group'].forEach((name) => delete stall[name]));
  await withReplies(/stalls/, strip, () => open('/runs/late'));
  assert.match(await region('Stalls').getByRole('link', { name: 'Step 8' }).first().getAttribute('href'), /step=8/);
});

test('a diagnosis with no fault does not hide the stalls below it', async () => {
  await withReplies(/diagnose/, (diagnosis) => (diagnosis.findings = []), () => open('/runs/late?judge=2..11'));
  assert.match(await text(region('Diagnosis')), /It still has \d stalls? that no finding covers, of up to 298\.0 ms in step 8/);
});

test('a cell in which a rank did not wait explains no other wait', async () => {
  await open('/runs/late?span=8..8&by=rank&ranks=0..0');
  await page.locator('#heat-map').focus();
  await press('Home', 'Enter');
  assert.match(await text(page.getByRole('status').filter({ hasText: 'Rank' })), /^Rank 0 did not wait there/);
  assert.doesNotMatch(page.url(), /why/);
});

test('a zoom to the origin’s cell has all of the origin', async () => {
  const { origin } = await command('why late --step 8');
  let edges;
  await withReplies(/heat-map/, (map) => (edges = map.edges_ns), () => open('/runs/late/why?step=8&span=8..8&nodes=0..0&by=rank&own=true'));
  assert.ok(edges[0] <= origin.start_ns && origin.end_ns <= edges.at(-1));
});

test('an expired trace promises no run, and an open one no progress', async () => {
  await withReplies(/v1\/(traces\/late$|runs\?)/, (reply) => Object.assign(reply, { state: 'expired', run: null, runs: [] }), async () => {
    await open('/traces/late');
    assert.match(await text(region('Finished runs')), /None\. Its events have expired/);
  });
  await withReplies(/v1\/traces\?/, ({ traces }) => Object.assign(traces[0], { state: 'uploading', run: null }), async () => {
    await open('/');
    assert.match(await text(page.getByRole('row', { name: 'pair' })), /open\s+Is it moving\?/);
  });
});

test('a job whose trace has gone leads to its spool', async () => {
  await open('/traces/killed/watch');
  assert.match(await text(page.getByRole('alert')), /ripplecast import SPOOL --partial/);
});
