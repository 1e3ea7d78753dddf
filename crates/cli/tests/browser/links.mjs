// The pages over TLS, and over a link that breaks. tests/cli/web.rs starts a cluster of three and runs this.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { test } from 'node:test';
import { command } from './browser.mjs';
import { newPage, open, page, region, text } from './reader.mjs';

test('a browser signs in over TLS', async () => {
  await command('access setup --dir tls --hosts 127.0.0.1');
  const server = spawn(process.env.RIPPLECAST, 'serve --data alone --access tls --listen 127.0.0.1:0 --alone --threads 1'.split(' '));
  const ended = once(server, 'exit');
  try {
    let address;
    for await (const line of createInterface(server.stderr)) if ((address = /127\.0\.0\.1:[1-9]\d*/.exec(line))) break;
    server.stderr.resume();
    // The browser has not been given the cluster's authority.
    const tab = await newPage(`https://${address}/#/cluster`, { ignoreHTTPSErrors: true });
    await tab.getByLabel('Token').fill(readFileSync('tls/admin.token', 'utf8').trim());
    await tab.keyboard.press('Enter');
    await tab.getByText('1 of 1').waitFor();
    await tab.close();
  } finally {
    server.kill();
    await ended;
  }
});

test('a question is answered though its server is lost meanwhile', async () => {
  await command('generate ring --name ring --ranks 8 --steps 20 --seed 1 --stall rank=3,step=12,for=20ms');
  await open('/runs/ring/why');
  // `ui` stays with the first server for as long as that answers.
  const [{ pid }] = JSON.parse(process.env.SERVERS);
  await page.route(/\/why\?/, async (route) => {
    process.kill(pid, 'SIGSTOP');
    await route.continue();
    setTimeout(() => process.kill(pid, 'SIGKILL'), 200);
  }, { times: 1 });
  await page.getByRole('link', { name: 'Step 12' }).click();
  assert.match(await text(region('Answer')), /rank 3, step 12/);
});
