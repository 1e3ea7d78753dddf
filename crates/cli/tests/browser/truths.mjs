// A page's figures are those of the run and the group that it shows. tests/cli/web.rs starts a cluster of two and runs this.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { test } from 'node:test';
import { command } from './browser.mjs';
import { arrive, importGroups, open, openFile, page, press, region, text, withReplies, written } from './reader.mjs';

await command('generate ring --name ring --ranks 64 --steps 20 --seed 1 --stall rank=40,step=10,for=20ms');
await importGroups('pair', [
  { ranks: [0, 1, 2, 3], steps: 30, workNs: () => 2e6 },
  { ranks: [4, 5], steps: 20, workNs: (rank) => (rank === 5 ? 12e6 : 3e6) },
]);

test('a placement has its own count of nodes, and no profile', async () => {
  const { run } = await command('run ring --place per-node=2');
  await withReplies(/v1\/traces\/ring$/, (trace) => (trace.source = 'recorded under MPI'), async () => {
    for (const [name, profiles] of [['ring', 1], [run, 0]]) {
      await open(`/runs/${name}/waits`);
      assert.equal(await page.getByRole('link', { name: 'Profile' }).count(), profiles);
    }
  });
  assert.match(await text(), /64 ranks on 32 nodes/);
  await command(`report ${run} --output placed.html`);
  assert.match(await text((await openFile('placed.html')).locator('main')), /64 ranks on 32 nodes/);
});

test('advice says whose mean step it gives', async () => {
  await open('/runs/pair?advise=all');
  assert.match(await text(region('Advice')), /Mean step of ranks 0..3 alone: 0%/);
});

test('a chain says which of its steps are another group\'s', async () => {
  const cross = (why) => {
    Object.assign(why.origin, { rank: 0, step: 29 });
    Object.assign(why.chain.at(-1), { rank: 0, step: 29 });
  };
  await importGroups('late', [
    { ranks: [0, 1], steps: 30, workNs: () => 2e6 },
    { ranks: [2, 3], steps: 10, workNs: (rank, step) => (rank === 3 && step === 7 ? 56e6 : 6e6) },
  ]);
  await withReplies(/\/why\?/, cross, () => open('/runs/late/why?group=1&step=7&rank=2'));
  assert.match(await text(region('Answer')), /rank 0, step 29 of group 0/);
  assert.match(await text(region('The waits on the chain')), /\t29 of group 0\t.*\t7\t/s);
});

test('a wait outside the steps is not explained by another', async () => {
  const outside = ({ ranks: [rank] }) => (rank.longest_wait = { kind: 'waiting', step: null, start_ns: 0, end_ns: 9 });
  await open('/runs/pair?by=rank');
  await withReplies(/\/timelines\?/, outside, async () => {
    await page.locator('#heat-map').focus();
    await press('ArrowRight', 'Enter');
    assert.match(await text(page.getByRole('status')), /lies outside the steps/);
  });
});

test('a wait is marked though its origin is off the map', async () => {
  const texts = await written('/runs/ring/why?step=11&rank=42&by=rank&ranks=42..44');
  assert.ok(texts.includes('from rank 40, off the map'), `${texts}`);
});

test('a report is saved though the reader moves on', async () => {
  await open('/runs/ring');
  let release;
  const moved = new Promise((done) => (release = done));
  await page.route(/\/report/, (route) => moved.then(() => route.continue()));
  const saved = page.waitForEvent('download');
  await page.getByRole('button', { name: 'Save a report' }).click();
  await page.getByRole('link', { name: 'Waits', exact: true }).click();
  await arrive(/waits/);
  release();
  assert.match((await saved).suggestedFilename(), /^ring-run-\d+\.html$/);
  await page.unrouteAll();
});

test('a number of ranks is read as the pages write it', async () => {
  const asked = page.waitForRequest(/v1\/layout/);
  await open('/layout?traces=ring,pair&ranks=1,024');
  assert.equal((await asked).postDataJSON().ranks, 1024);
  await open('/layout?traces=ring,pair&ranks=many');
  assert.match(await text(page.getByRole('alert')), /^“many” is no number of ranks. Give a whole number/);
});

test('a command in a headline is set as code', async () => {
  await withReplies(/v1\/nodes/, (nodes) => (nodes.answer = 'Try `ripplecast diff` too.'), () => open('/nodes'));
  assert.equal(await text(page.locator('.answer code')), 'ripplecast diff');
});

test('a running job is on the first page however old it is, and is not running once it is deleted', async () => {
  const job = spawn(process.env.RIPPLECAST, 'generate ring --name old --ranks 4 --steps 100000 --pace'.split(' '), { stdio: 'ignore' });
  try {
    await open('/');
    await page.locator('#trace-old').waitFor();
    await command('generate ring --name new --ranks 4 --steps 4');
    await page.route(/v1\/traces\?limit=200$/, (route) => route.continue({ url: route.request().url().replace('limit=200', 'limit=1') }));
    await page.reload();
    await page.locator('#trace-new').waitFor();
    assert.deepEqual(await page.locator('[id^=trace-]').allInnerTexts(), ['new', 'old']);
    await page.unrouteAll({ behavior: 'ignoreErrors' });
    await open('/traces/old/watch');
    await page.getByText('✓ running').waitFor();
  } finally {
    job.kill();
  }
  await command('delete old');
  await page.getByRole('alert').waitFor();
  assert.doesNotMatch(await text(page.locator('.state').first()), /running/);
});

test('a view that has just been left does not take the address back', async () => {
  await open('/runs');
  const hash = await page.evaluate(async () => {
    const { rewrite } = await import('./web/address.js');
    location.hash = '#/cluster';
    rewrite('#/runs');
    return location.hash;
  });
  assert.equal(hash, '#/cluster');
});
