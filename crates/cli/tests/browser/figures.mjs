// What the pages show is true of the run that they name. tests/cli/web.rs runs this on an empty home.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { test } from 'node:test';
import { command, settled, startUi } from './browser.mjs';
import { arrive, askAboutCell, importGroups, newPage, open, page, press, rankTip, region, text, tip, withReplies, written } from './reader.mjs';

await command('generate ring --name ring --ranks 64 --steps 400 --seed 1 --stall rank=40,step=200,for=200ms');

test('a tab never shows the answers of an earlier home under a new name', async () => {
  const envs = ['one', 'two'].map((home) => ({ RIPPLECAST_HOME: resolve(home) }));
  await command('generate ring --name one --ranks 8 --steps 30 --seed 1 --stall rank=3,step=12,for=20ms', envs[0]);
  await command('generate ring --name two --ranks 8 --steps 30 --seed 1 --stall rank=5,step=21,for=20ms', envs[1]);
  let own = await startUi({ env: envs[0] });
  try {
    const tab = await newPage(own.url);
    await tab.getByRole('link', { name: 'one', exact: true }).click();
    await tab.getByRole('link', { name: 'Step 12' }).waitFor();
    const other = await tab.context().newPage();
    await other.goto(own.at('/runs/run-1'));
    await other.getByRole('link', { name: 'Step 12' }).waitFor();
    await own.stop();
    own = await startUi({ port: new URL(own.url).port, env: envs[1] });
    await tab.goto(own.url.replace('#/', '#/runs/run-1'));
    await tab.getByRole('heading', { name: 'two run-1' }).waitFor();
    await settled(tab);
    assert.match(await text(tab.getByRole('region', { name: 'Stalls' })), /Step 21.*rank 5/s);
    // Its address names the first home's run for good.
    await other.getByRole('alert').getByText(/There is no run-1~/).waitFor();
    assert.doesNotMatch(await text(other.locator('main')), /Step (12|21)/);
  } finally {
    await own.stop();
  }
});

test('the share of waiting in some steps is that of their group', async () => {
  await importGroups('pair', [
    { ranks: [0, 1, 2, 3, 4, 5], steps: 30, workNs: () => 2e6 },
    { ranks: [6, 7], steps: 10, workNs: (rank) => (rank === 7 ? 6e6 : 1e6) },
  ]);
  await open('/runs/pair/waits?group=1&steps=2..8');
  assert.match(await text(region('By kind')), /waited for 41\.7%/);
});

test('the share of waiting counts the time of ranks that enter the steps early', async () => {
  // Rank 0 waits in step 1 for 89 ms, nearly all while rank 1 is still in step 0.
  const rows = [
    '0,0,0,compute,work,0,10000000,,,', '0,0,1,compute,work,10000000,11000000,,,', '0,0,1,barrier,sync,11000000,100001000,0,0,',
    '1,1,0,compute,work,0,90000000,,,', '1,1,1,compute,work,90000000,100000000,,,', '1,1,1,barrier,sync,100000000,100001000,0,0,',
  ];
  writeFileSync('early.csv', ['rank,node,step,op,region,start_ns,end_ns,comm,bytes,request', ...rows].join('\n'));
  await command('import early.csv --name early');
  await open('/runs/early/waits?steps=1');
  assert.match(await text(region('By kind')), /waited for 89\.0%/);
  await open('/runs/early/waits');
  assert.match(await text(region('By kind')), /waited for 44\.5%/);
});

test('the heat map gives the whole wait of a node that enters a step early', async () => {
  await open('/runs/early?by=node');
  await page.locator('#heat-map').focus();
  await press('End');
  assert.match(await tip('heat-map'), /^Node 0, step 1\nits mean rank waited 89\.00 ms/);
});

test('a range of steps is named wherever it holds, and can be cleared', async () => {
  await open('/runs/ring/why?steps=2..8');
  assert.match(await text(region('Stalls')), /No stall was found in steps 2\.\.8/);
  await page.getByRole('link', { name: 'All steps' }).click();
  await page.getByRole('link', { name: 'Step 200' }).waitFor();
});

test('the heat map covers a range with an open end', async () => {
  for (const [steps, key, step] of [['390..', 'Home', 390], ['..9', 'End', 9]]) {
    await open(`/runs/ring?steps=${steps}`);
    await page.locator('#heat-map').focus();
    await press(key);
    assert.match(await tip('heat-map'), new RegExp(`^Node 0, step ${step}\n`));
  }
});

test('each step beside a stall can be read and opened', async () => {
  await open('/runs/ring');
  await page.locator('#step-chart').focus();
  for (const step of [201, 202, 203]) {
    await press('ArrowRight');
    assert.match(await tip('step-chart'), new RegExp(`^Step ${step}\n`));
  }
  await press('Enter');
  await arrive(/why/);
  assert.match(page.url(), /step=203$/);
});

test('a cell of a rank that is ahead names the step that it opens', async () => {
  await open('/runs/ring?span=199..201&by=rank');
  await page.locator('#heat-map').focus();
  await press(...Array(50).fill('ArrowDown'), 'PageDown');
  const [, step] = /^Rank 50, step (\d+)\n/.exec(await rankTip());
  await press('Enter');
  await askAboutCell();
  assert.match(page.url(), new RegExp(`step=${step}&rank=50$`));
  assert.ok(step > 200);
});

test('a wide step on a narrow map has its own label', async () => {
  await importGroups('late', [{ ranks: [0, 1, 2, 3], steps: 13, workNs: (rank, step) => (rank === 1 && step === 8 ? 300e6 : 2e6) }]);
  await open('/');
  await page.setViewportSize({ width: 500, height: 1000 });
  await written('/runs/late?by=rank');
  const labels = await page.evaluate(() => globalThis.places.filter(([chart, own]) => chart === 'heat-map' && own.startsWith('step ')).map(([, own]) => own));
  assert.deepEqual([...new Set(labels)], ['step 8']);
  await page.setViewportSize({ width: 1280, height: 1000 });
});

test('the range that the trace allows is over the same seeds as the prediction', async () => {
  const line = 'run ring --network latency=+1ms --jitter share=5%,detour=5ms --seeds 4';
  const { run, variants } = await command(line);
  const lowMs = variants.reduce((sum, own) => sum + own.range.mean_step_ns[0], 0) / 4e6;
  assert.notEqual(lowMs.toPrecision(4), (variants[0].range.mean_step_ns[0] / 1e6).toPrecision(4));
  await open(`/runs/${run}`);
  assert.ok((await text(page.getByRole('row', { name: 'Range that' }).locator('td').nth(1))).startsWith(lowMs.toPrecision(4)));
  assert.match(`${execFileSync(process.env.RIPPLECAST, line.split(' '))}`, new RegExp(`give a mean step of ${lowMs.toPrecision(4)} ms`));
});

test('ranks that are always slow are not each called the most', async () => {
  const causes = [3, 4].map((rank) => ({ kind: 'always_slow', region_path: 'work', rank, node: rank, ranks: 2, excess_ns: 1e6 }));
  await withReplies(/\/why\?/, (why) => Object.assign(why, { causes }), () => open('/runs/ring/why?step=5'));
  assert.deepEqual(await region('Where the time went').locator('td:first-child').allInnerTexts(), [3, 4].map((rank) => `always slow in work, on rank ${rank}`));
});
