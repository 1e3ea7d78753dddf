// Every view leads on, and keeps its figures in sight. tests/cli/web.rs runs this on an empty home.

import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { command, settled } from './browser.mjs';
import { askAboutCell, open, page, press, region, text, tip, withReplies, written } from './reader.mjs';

await command('generate ring --name ring --ranks 64 --steps 20 --seed 1 --stall rank=40,step=19,for=20ms');

/** Opens the map's last row again and again, and gives the address at which that asks about a rank. */
async function zoomToRank() {
  for (let zooms = 0; zooms < 5 && !page.url().includes('/why'); zooms++) {
    await page.locator('#heat-map').focus();
    await press('ArrowDown', 'ArrowDown');
    const isRank = /^Rank \d/.test(await tip('heat-map'));
    await press('Enter');
    if (isRank) await askAboutCell();
    await settled(page);
  }
  return page.url();
}

test('a zoom reaches one rank, however many a node has and wherever they lie', async () => {
  const rows = ['rank,node,step,op,start_ns,end_ns'];
  for (let rank = 0; rank < 1200; rank++) {
    for (const step of [0, 1, 2]) {
      const [start, done] = [step * 2e6, step * 2e6 + 1e6 + rank];
      rows.push(`${rank},${rank % 2},${step},compute,${start},${done}`, `${rank},${rank % 2},${step},barrier,${done},${start + 2e6}`);
    }
  }
  writeFileSync('turns.csv', rows.join('\n'));
  await command('import turns.csv --name turns');
  await open('/runs/turns');
  assert.match(await zoomToRank(), /why\?.*step=\d&rank=\d*[13579]$/);
});

test('a zoom reaches one rank, however many events a step has', async () => {
  await withReplies(/v1\/traces\/ring$/, (trace) => (trace.events = 1e12), async () => {
    await open('/runs/ring');
    assert.match(await zoomToRank(), /why\?.*step=\d+&rank=34$/);
  });
});

test('a refusal to cancel stays while the queue moves', async () => {
  let done = 0;
  const [first] = (await command('runs')).runs;
  const going = ({ runs }) => runs.push({ ...first, state: 'running', progress: { doing: `window ${++done}`, done, total: 1000 } });
  await withReplies(/v1\/runs\?unfinished=true$/, going, async () => {
    await page.route(/cancel$/, (route) => route.fulfill({ status: 403, json: { kind: 'forbidden', cause: 'it belongs to kim', cure: null } }));
    await open('/runs');
    await page.getByRole('button', { name: 'Cancel' }).click();
    await page.getByRole('alert').waitFor();
    const seen = done;
    await page.waitForFunction((later) => document.querySelector('progress').value >= later, seen + 2);
    assert.match(await text(region('Queue')), /It belongs to kim/);
  });
});

test('no table pushes its figures out of sight', async () => {
  const { run } = await command(`run ring --slow-compute by=5%,rank=${[...Array(64).keys()]} --sweep slow-comm.by=1%,2%`);
  for (const width of [360, 800, 1280]) {
    await page.setViewportSize({ width, height: 1000 });
    for (const view of ['/', '/runs', '/cluster', `/runs/${run}`, '/runs/ring', '/runs/ring/waits', '/runs/ring/why?step=19']) {
      await open(view);
      const cut = await page.locator('html, .scroll').evaluateAll((all) => all.filter((own) => own.scrollWidth > own.clientWidth + 1).map((own) => own.innerText));
      assert.deepEqual(cut, [], `${view} at ${width} px`);
    }
  }
});

test('lines that end together share a label', async () => {
  const { run } = await command('run ring --sweep delay.for=1us,2us --delay rank=0,step=3');
  assert.deepEqual([...new Set((await written(`/runs/${run}`)).filter((own) => /^\dus/.test(own)))], ['1us, 2us']);
});

test('an error is in plain words, and keeps a name as it is', async () => {
  await open('/runs/ring/waits?steps=9..3');
  assert.match(await text(page.getByRole('alert')), /^Steps: .*runs backwards/);
  await open(`/traces/${encodeURIComponent('a`b`c')}`);
  assert.match(await text(page.getByRole('alert')), /no trace "a`b`c"/);
});

test('clicks at the edge of the chain stay within the run', async () => {
  await open('/runs/ring/why?step=19');
  for (let clicks = 0; clicks < 14; clicks++) {
    await page.locator('#timelines').focus();
    await press('End', 'Enter');
    await settled(page);
    assert.equal(await page.getByRole('alert').count(), 0);
  }
});

test('the keyboard goes to the picture when its link has gone', async () => {
  for (const [view, name, chart] of [['span=3..4', 'Zoom out', 'heat-map'], ['steps=3..4', 'All steps', 'step-chart']]) {
    await open(`/runs/run-1?${view}`);
    await page.getByRole('link', { name }).press('Enter');
    await settled(page);
    assert.equal(await page.evaluate(() => document.activeElement.id), chart);
  }
});
