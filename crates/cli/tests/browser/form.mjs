// The what-if form runs what was asked for, and nothing else. tests/cli/web.rs runs this on an empty home.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { command, settled } from './browser.mjs';
import { open, page, region, text } from './reader.mjs';

await command('generate ring --name ring --ranks 8 --steps 20 --seed 1');

const shown = () => text(page.getByLabel('The same as a command'));
const click = (name) => page.getByRole('button', { name, exact: true }).click();

async function newForm() {
  await open('/runs/ring/what-if');
  await page.reload();
  await settled(page);
}

/** Runs the form, and gives the run that it opens. */
async function submit() {
  assert.equal(await page.locator('input:invalid').count(), 0);
  await click('Run');
  await region('Result').waitFor();
  return /(run-\d+)~[0-9a-f]{8}$/.exec(page.url())[1];
}

test('the suggested noise gives way to any other change', async () => {
  await newForm();
  await click('+ Slower communication');
  await page.getByLabel('Region').last().fill('halo');
  assert.equal(await submit(), (await command('run ring --slow-comm by=20%,region=halo')).run);
  await newForm();
  await page.getByLabel('Costs').selectOption('model');
  assert.equal(await shown(), 'ripplecast run ring --costs model');
});

for (const flags of ['--sweep jitter.share=1%,2%', '--shorten rank=1,by=10us --sweep shorten.event=12,13', '--delay rank=1,step=3 --sweep delay.for=1ms,2ms']) {
  test(`the form of ${flags} gives the same run`, async () => {
    const { run } = await command(`run ring ${flags}`);
    await open(`/runs/${run}`);
    await page.getByRole('link', { name: 'Change the scenario' }).click();
    await settled(page);
    assert.equal(await submit(), run);
  });
}

test('a time can be taken out of an event', async () => {
  await newForm();
  await click('+ Time taken out');
  await page.getByLabel('Shorter by').fill('10us');
  assert.ok(await page.getByLabel('Event', { exact: true }).isVisible());
  await page.getByLabel('Event', { exact: true }).fill('12');
  assert.equal(await submit(), (await command('run ring --shorten rank=0,event=12,by=10us')).run);
});

test('the costs come back when LogGPS parameters are removed', async () => {
  await newForm();
  await click('+ LogGPS parameters');
  assert.match(await shown(), /--costs model/);
  await page.getByRole('button', { name: 'Remove' }).last().click();
  assert.doesNotMatch(await shown(), /--costs/);
});

test('the form is kept while another view is looked at', async () => {
  await newForm();
  await click('+ A delay');
  const typed = await shown();
  for (const name of ['Waits', 'What if']) {
    await page.getByRole('link', { name, exact: true }).click();
    await settled(page);
  }
  assert.equal(await shown(), typed);
});

test('the suggested noise still gives way after the form was left', async () => {
  await newForm();
  await page.getByLabel('Sweep a setting').fill('jitter.share=1%,3%');
  for (const name of ['Waits', 'What if']) {
    await page.getByRole('link', { name, exact: true }).click();
    await settled(page);
  }
  assert.match(await shown(), /--jitter .* --sweep jitter.share=1%,3%/);
  await page.getByLabel('Sweep a setting').fill('');
  await click('+ Slower communication');
  assert.doesNotMatch(await shown(), /jitter/);
});

for (const [label, value] of [['Region', 'hallo'], ['Node', '99'], ['Ranks', '3,999'], ['Steps', '999'], ['Share of time', '200%'],
  ...['jitter.share=1%,300%', 'jitter.rank=1,999', 'jitter.region=halo,hallo', 'jitter.shape=1,2', 'network.bandwidth=50%,fast'].map((sweep) => ['Sweep a setting', sweep])]) {
  test(`the server's refusal of ${value} marks the field ${label}`, async () => {
    await newForm();
    const field = page.getByLabel(label, { exact: true });
    await field.fill(value);
    await click('Run');
    await page.getByRole('alert').waitFor();
    assert.deepEqual(await page.locator('[aria-invalid]').evaluateAll((all) => all.map((own) => [own.value, own.matches(':focus')])), [[value, true]]);
    await field.fill('');
    assert.equal(await page.locator('[aria-invalid]').or(page.getByRole('alert')).count(), 0);
  });
}

test('another network changes only what was typed', async () => {
  await newForm();
  await click('+ Another network');
  await page.getByLabel('Latency').fill('+5us');
  assert.equal(await shown(), 'ripplecast run ring --network latency=+5us');
  assert.ok(await page.getByLabel('Bandwidth').isVisible());
});

test('what a mend takes off is not called slower', async () => {
  await open(`/runs/${(await command('run ring --mend by=10%')).run}/what-if`);
  assert.equal(await page.getByLabel('Shorter by').inputValue(), '10%');
});

test('typed seeds keep the noise that they are for', async () => {
  await newForm();
  await page.getByLabel('Seeds').fill('3');
  await click('+ Slower communication');
  assert.match(await shown(), /--jitter .* --slow-comm .* --seeds 3/);
});

test('a placement has only what was typed', async () => {
  await newForm();
  await click('+ Another placement');
  await page.getByLabel('Ranks to a node').fill('2');
  assert.equal(await shown(), 'ripplecast run ring --place per-node=2');
});

for (const [adder, label, value, others] of [
  ['Slower compute', 'Ranks', '3..,8', { Region: 'halo', Steps: '3' }],
  ['Slower compute', 'Whole path', 'hallo', { Steps: '3' }],
  ['Another network', 'Topology', 'SwitchName=s0 Nodez=n0', { Switch: 's0' }],
]) {
  test(`a typo in ${label} marks no sound field`, async () => {
    await newForm();
    await click(`+ ${adder}`);
    await click('More settings');
    for (const [name, typed] of Object.entries({ ...others, [label]: value })) await page.getByLabel(name, { exact: true }).fill(typed);
    await click('Run');
    await page.getByRole('alert').waitFor();
    assert.deepEqual(await page.locator('[aria-invalid]').evaluateAll((all) => all.map((own) => own.value)), [value]);
  });
}

test('a network that changes nothing is refused', async () => {
  await newForm();
  await click('+ Another network');
  await page.getByLabel('Latency').fill('');
  await click('Run');
  assert.match(await text(page.getByRole('alert')), /needs latency or bandwidth/);
  await assert.rejects(command('run ring --network='), /needs latency or bandwidth/);
});

test('a call goes by its name in MPI too', async () => {
  await command('generate solver --name solver --ranks 8 --steps 10 --seed 1');
  assert.equal((await command('run solver --drop call=MPI_Allreduce')).run, (await command('run solver --drop call=allreduce')).run);
});

test('a sweep of another kind takes the place of the suggested noise', async () => {
  await newForm();
  await page.getByLabel('Sweep a setting').fill('network.latency=+1us,+10us');
  assert.equal(await shown(), 'ripplecast run ring --sweep network.latency=+1us,+10us');
});
