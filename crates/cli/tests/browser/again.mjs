// Buttons work a second time, and a view that changes keeps the reader's place. tests/cli/web.rs runs this on an empty home.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { command, settled } from './browser.mjs';
import { arrive, open, page, withReplies } from './reader.mjs';

await command('generate ring --name ring --ranks 8 --steps 20 --seed 1');

for (const [view, name, call] of [['/diff?old=ring&new=ring', 'Compare', /v1\/diff/], ['/nodes', 'Show', /v1\/nodes/]]) {
  test(`${name} asks again`, async () => {
    await open(view);
    await Promise.all([page.waitForRequest(call), page.getByRole('button', { name, exact: true }).click()]);
    await settled(page);
  });
}

test('a short page of older runs is in sight', async () => {
  const [first] = (await command('runs')).runs;
  const many = Array.from({ length: 200 }, (_, at) => ({ ...first, run: `run-${at + 2}` }));
  await withReplies(/v1\/runs\?limit=200$/, (list) => Object.assign(list, { runs: many, earlier: '2' }), async () => {
    await open('/runs');
    await page.getByRole('link', { name: 'Older' }).click();
    await arrive(/before=2/);
  });
  assert.ok((await page.locator('#run-1').boundingBox()).y > 0);
});

test('a live view keeps the keyboard and the selection', async () => {
  let refreshes = 0;
  await withReplies(/v1\/traces\/ring\/watch/, (status) => Object.assign(status, { answer: 'Copy these words.', notes: [`refresh ${++refreshes}`] }), async () => {
    await open('/traces/ring/watch');
    await page.evaluate(() => {
      document.querySelector('main a').focus();
      const words = document.querySelector('.answer').firstChild;
      getSelection().setBaseAndExtent(words, 5, words, 10);
    });
    await page.waitForFunction((seen) => /refresh (\d+)/.exec(document.body.innerText)[1] > seen, refreshes);
    assert.deepEqual(await page.evaluate(() => [document.activeElement.textContent, `${getSelection()}`]), ['About the trace', 'these']);
  });
});
