// Shared cores, the profile and start-up. tests/cli/web.rs records `bound`, `late` and `timed` on a cluster and runs this.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { time } from '../../../server/web/words.js';
import { command } from './browser.mjs';
import { arrive, open, openFile, page, region, text } from './reader.mjs';

const follow = async (name, pattern) => {
  await page.getByRole('link', { name }).first().click();
  await arrive(pattern);
};
const firstRow = (card) => text(region(card).locator('tbody tr').first());

test('shared cores lead the overview, with their binding, and lead on to the threads', async () => {
  const { findings: [{ gain_ns, binding: [{ host, cores }] }] } = await command('diagnose bound');
  await open('/runs/bound');
  const first = await text(page.getByRole('list', { name: 'Findings' }).locator('li').first());
  assert.ok(first.includes(time(gain_ns)) && first.includes('shared cores'), first);
  assert.deepEqual((await firstRow('Diagnosis')).split(/\s+/).slice(0, 2), [host, cores]);
  await follow('See the threads', /profile/);
  await region('Threads and cores').locator('summary').first().click();
  assert.match(await firstRow('Threads and cores'), /Main thread: ran .* and waited .*, on \d+\n/);
  await command('report bound --no-advice --output bound.html');
  assert.match(await text((await openFile('bound.html')).locator('body')), /The cores that were shared/);
});

test('the profile has the command\'s figures, in either order, and for some steps', async () => {
  const { functions: [lead] } = await command('profile timed');
  await open('/runs/timed');
  await follow('Profile', /profile/);
  const row = await firstRow('Functions');
  assert.ok([lead.function, `timed.c:${lead.line}`, time(lead.critical_ns)].every((part) => row.includes(part)), row);
  assert.match(await text(region('Functions')), /print_field file I\/O/);
  await follow('Order by all ranks\' time', /by=total/);
  assert.match(await firstRow('Functions'), /^in_the_slack/);
  await page.getByLabel('Steps').fill('1..40');
  await page.keyboard.press('Enter');
  await arrive(/steps=1\.\.40/);
  assert.doesNotMatch(await text(region('Functions')), /late_steps/);
});

test('start-up is diagnosed from the overview, leads on to its functions, and is in a diff', async () => {
  const { answer } = await command('diagnose late --start-up');
  await open('/runs/late');
  await follow('Diagnose start-up', /judge=start-up/);
  assert.ok((await text(region('Diagnosis of start-up'))).includes(answer));
  await follow('See the functions', /part=start-up/);
  assert.match(await firstRow('Functions'), /^main sleeping/);
  await open('/diff?old=bound&new=late');
  assert.match(await text(region('Start-up')), /\(before MPI_Init\)[^]*read_grid/);
});

test('a trace that was not recorded has no tab for a profile, and its address says why', async () => {
  await command('generate ring --name ring --ranks 8 --steps 10');
  await open('/runs/ring');
  assert.equal(await page.getByRole('link', { name: 'Profile', exact: true }).count(), 0);
  await open('/runs/ring/profile');
  assert.match(await text(), /only traces from .?ripplecast record.? have samples/i);
});
