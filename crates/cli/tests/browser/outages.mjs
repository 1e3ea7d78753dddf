// The pages while tokens and servers go away. tests/cli/web.rs starts a cluster of four and runs this.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { command, settled, startUi } from './browser.mjs';
import { newPage, open, page, text, ui, withReplies } from './reader.mjs';

const SERVERS = JSON.parse(process.env.SERVERS);
const [DIRECT] = process.env.RIPPLECAST_URL.split(',');
await command('generate ring --name ring --ranks 8 --steps 20 --seed 1 --stall rank=3,step=12,for=20ms');

async function signIn(tab, token) {
  await tab.getByLabel('Token').fill(token);
  await tab.keyboard.press('Enter');
}

test('a token that cannot read, or is revoked, leads back to the sign-in form', async () => {
  const tab = await newPage(`${DIRECT}/#/runs/ring/what-if`);
  await signIn(tab, (await command('access token --upload other')).token);
  await tab.getByText('That did not work').waitFor();
  await signIn(tab, (await command('access token --user kim')).token);
  await tab.getByRole('button', { name: 'Run', exact: true }).waitFor();
  await command('access revoke kim');
  await signIn(tab, process.env.RIPPLECAST_TOKEN);
  await tab.getByRole('button', { name: 'Run', exact: true }).waitFor();
  await tab.getByRole('button', { name: 'Sign out' }).click();
  await tab.getByLabel('Token').waitFor();
  await tab.close();
});

test('a view that loads in parts asks for a token too', async () => {
  const tab = await newPage(`${DIRECT}/#/nodes`);
  await signIn(tab, process.env.RIPPLECAST_TOKEN);
  await tab.getByRole('region', { name: 'Hosts' }).waitFor();
  await tab.close();
});

test('a page whose `ui` has lost its token says how to go on, and asks for none', async () => {
  const own = await startUi({ env: { RIPPLECAST_TOKEN: (await command('access token --user ana')).token } });
  try {
    const tab = await newPage(own.url);
    await settled(tab);
    await command('access revoke ana');
    await tab.getByText('again with a token that works').waitFor();
    assert.equal(await tab.getByLabel('Token').count(), 0);
    await tab.close();
  } finally {
    await own.stop();
  }
});

test('a page whose `ui` was started again asks for the new address', async () => {
  let own = await startUi();
  try {
    const tab = await newPage(own.url);
    await settled(tab);
    await own.stop();
    await tab.getByRole('alert').waitFor();
    own = await startUi({ port: new URL(own.url).port });
    await tab.getByText('Open the whole address').waitFor();
    await tab.close();
  } finally {
    await own.stop();
  }
});

test('an upload shows its progress, and a warning moves no button', async () => {
  const chunks = async (part) => {
    await command(`generate ring --name parts --ranks 12 --steps 20 --part ${part}/3`);
    const { parts } = (await command('cluster status')).uploads;
    await page.getByRole('row', { name: new RegExp(`parts .*open ${parts}\\schunks`) }).waitFor();
    return parts;
  };
  await open('/');
  assert.ok(await chunks(0) < await chunks(1));
  const queue = page.getByRole('region', { name: 'Queue' });
  const { y } = await queue.boundingBox();
  await withReplies(/v1\/cluster/, (cluster) => Object.assign(cluster, { healthy: false, problems: ['one', 'two'] }), async () => {
    await page.getByText('needs attention').waitFor();
    assert.equal((await queue.boundingBox()).y, y);
  });
});

test('a paused cluster is not shown as healthy, under any view', async () => {
  const form = await newPage(`${DIRECT}/#/runs/ring/what-if`);
  await signIn(form, process.env.RIPPLECAST_TOKEN);
  await form.getByRole('button', { name: 'Run', exact: true }).waitFor();
  await open('/cluster');
  await page.getByText('4 of 4').waitFor();
  for (const { pid } of SERVERS) process.kill(pid, 'SIGSTOP');
  try {
    for (const tab of [form, page]) await tab.getByText('does not answer').waitFor();
    assert.doesNotMatch(await text(), /healthy|4 of 4|✓/);
  } finally {
    for (const { pid } of SERVERS) process.kill(pid, 'SIGCONT');
  }
  await form.getByText('does not answer').waitFor({ state: 'hidden' });
  await page.getByText('4 of 4').waitFor();
  await form.close();
});

test('dead servers are marked, though no majority is left to declare them down', async () => {
  const bystander = await newPage(ui.url.replace('#/', '#/runs/ring'));
  await settled(bystander);
  const voters = (await command('cluster status')).servers.filter((server) => server.voter).slice(0, 2);
  for (const { address } of voters) process.kill(SERVERS.find(({ url }) => url.endsWith(address)).pid, 'SIGKILL');
  await page.getByText('2 of 4', { exact: true }).waitFor();
  for (const { address } of voters) assert.match(await text(page.getByRole('row', { name: address })), /no answer|down/);
  const { servers } = await command('cluster status').catch(({ stdout }) => JSON.parse(stdout));
  assert.deepEqual(servers.filter((server) => !server.alive).map(({ id }) => id), voters.map(({ id }) => id));
  // Only a call that is still waiting has this notice, so the page has not sat out its retries.
  await bystander.getByRole('status').getByText('cannot reach a majority').waitFor();
});

test('`ui` starts with no majority, and opens on the servers', async () => {
  const own = await startUi();
  try {
    const tab = await newPage(own.url);
    await tab.getByText('2 of 4', { exact: true }).waitFor();
    await tab.close();
  } finally {
    await own.stop();
  }
});
