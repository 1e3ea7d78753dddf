// Starts `ripplecast ui` and Chromium. RIPPLECAST is the binary; its own variables choose the server.

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { promisify } from 'node:util';
import { chromium } from 'playwright-core';

const BINARY = process.env.RIPPLECAST ?? 'ripplecast';

/** Runs a command whose words have no spaces, and gives its JSON. */
export async function command(line, env = {}) {
  const { stdout } = await promisify(execFile)(BINARY, ['--json', ...line.split(' ')], { maxBuffer: 1 << 28, env: { ...process.env, ...env } });
  return JSON.parse(stdout);
}

export async function startUi({ port = 0, env = {} } = {}) {
  const child = spawn(BINARY, ['--json', 'ui', '--port', port], { stdio: ['ignore', 'pipe', 'inherit'], env: { ...process.env, ...env } });
  const ended = once(child, 'exit');
  const [line] = await Promise.race([once(createInterface(child.stdout), 'line'), ended]);
  const { url } = JSON.parse(line);
  return { url, at: (view) => `${url.split('#')[0]}#${view}`, stop: () => (child.kill(), ended) };
}

export function startBrowser() {
  const executablePath = process.env.PATH.split(':').map((folder) => `${folder}/chromium`).find(existsSync);
  return chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic'] });
}

/** Waits until no part of the view is loading, and it has been painted. */
export async function settled(page) {
  const paint = () => page.evaluate(() => new Promise((done) => requestAnimationFrame(() => setTimeout(done))));
  await paint();
  await page.locator('[aria-busy]').first().waitFor({ state: 'detached' });
  await paint();
}
