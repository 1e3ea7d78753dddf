// The diagnosis, what it leads on to, and its report. tests/cli/web.rs starts a cluster of three and runs this.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { command } from './browser.mjs';
import { arrive, importGroups, open, openFile, page, press, region, text, tip, withReplies } from './reader.mjs';

await command('generate ring --name ring --ranks 96 --steps 40 --seed 1 --stall rank=40,step=12,for=50ms');
const said = (line) => `${execFileSync(process.env.RIPPLECAST, line.split(' '))}`;

test('a run opens on its diagnosis, and a finding leads to its cause and to its gain', async () => {
  const { answer, findings: [first] } = await command('diagnose ring');
  await open('/runs/ring');
  assert.ok((await text(page.locator('main section').first())).includes(answer));
  await page.getByRole('link', { name: 'See how it spread' }).click();
  assert.match(await text(region('Answer')), /rank 40, step 12/);
  await page.goBack();
  await page.getByRole('button', { name: 'Predict without it' }).first().click();
  await region('Result').waitFor();
  assert.equal((await command(`wait ${/run-\d+/.exec(page.url())}`)).against_recording.total.change_ns, -first.gain_ns);
  await page.getByRole('link', { name: 'Diagnose this prediction' }).click();
  await region('Diagnosis').getByText('No fault').waitFor();
});

test('a finding of a prediction is mended on top of that prediction', async () => {
  const { run, total_ns } = await command('run ring --jitter node=2,share=1% --seed 7');
  const { findings: [first] } = await command(`diagnose ${run}`);
  await open(`/runs/${run}?judge=all`);
  await page.getByRole('button', { name: 'Predict without it' }).first().click();
  await page.waitForURL(/run-\d+~[0-9a-f]{8}$/);
  assert.equal(total_ns - (await command(`wait ${/run-\d+/.exec(page.url())}`)).total_ns, first.gain_ns);
});

test('a zoom can be diagnosed by itself', async () => {
  await open('/runs/ring?steps=2..8');
  await page.getByRole('link', { name: 'Diagnose only steps 2..8' }).click();
  await arrive(/judge/);
  assert.ok((await text(region('Diagnosis'))).includes((await command('diagnose ring --steps 2..8')).answer));
});

test('a hang has its waits, and no price or prediction', async () => {
  const hang = { is_deadlock: true, places: [], links: 5, chain: ['rank 0 waits for rank 1', 'rank 4 waits for rank 0'].map((own) => ({ text: own })) };
  const hung = (reply) => Object.assign(reply, { hang, findings: [{ ...reply.findings[0], kind: 'hang', scenario: null }] });
  await withReplies(/diagnose/, hung, () => open('/runs/ring?judge=10..20'));
  assert.match(await text(region('Diagnosis')), /Hang\n.*The cycle of waits\nrank 0 waits for rank 1\n… and 3 more waits …\nrank 4 waits/s);
  assert.equal(await region('Diagnosis').getByRole('button').count(), 0);
});

test('a node’s cell opens on the waiting that it holds, though the node is ahead', async () => {
  // In step 30 the wave has reached rank 21, on node 0, which is far ahead of the slowest rank.
  const maps = [];
  await withReplies(/heat-map/, (map) => maps.push(map), async () => {
    await open('/runs/ring?steps=29..31');
    await page.locator('#heat-map').focus();
    await press('ArrowRight');
    assert.match(await tip('heat-map'), /^Node 0, step 30\nits mean rank waited 1\.56\d ms/);
    await press('Enter');
    await arrive(/own=true/);
  });
  const shownNs = maps[1].rows.flatMap((row) => row.waiting_ns).reduce((sum, ns) => sum + ns);
  assert.ok(shownNs / 32 >= maps[0].rows[0].waiting_ns[1]);
  assert.ok(maps[1].rows[21].waiting_ns.reduce((sum, ns) => sum + ns) > 49.9e6);
});

test('a click explains the wait under it, keeps the zoom, and shows the answer in a narrow window', async () => {
  // Rank 0 waits 1 ms for rank 1, and then 5 ms for rank 2.
  const rows = [0, 1, 2, 3].flatMap((step) => [0, 1, 2].flatMap((rank) => {
    const at = (...ms) => ms.map((own) => Math.round((step * 8.2 + own) * 1e6));
    const [early, late] = [rank === 1 ? 2 : 1, rank === 2 ? 8.1 : 3.1];
    return [['compute', at(0, early)], ['barrier', at(early, 2.1)], ['compute', at(2.1, late)], ['barrier', at(late, 8.2)]].map((row) => `${rank},${rank},${step},${row}`);
  }));
  writeFileSync('twice.csv', ['rank,node,step,op,start_ns,end_ns', ...rows].join('\n'));
  await command('import twice.csv --name twice');
  await page.setViewportSize({ width: 360, height: 400 });
  await open('/runs/twice/why?step=2&by=rank&span=2..2&ranks=0..1&frame=17500000..18000000');
  await page.locator('#heat-map').evaluate((map) => map.scrollIntoView());
  await page.locator('#heat-map').click({ position: { x: 150, y: 30 } });
  await arrive(/ranks=0..1&frame=17500000..18000000.*rank=0$/);
  assert.deepEqual(await region('The waits on the chain').locator('td:nth-child(2)').allTextContents(), ['1', '0']);
  assert.match(await text(region('Answer')), /waited 1\.000 ms/);
  assert.ok((await region('Answer').boundingBox()).y >= -1);
  await page.setViewportSize({ width: 1280, height: 1000 });
});

test('long flags and names keep to their places', async () => {
  const name = 'n'.repeat(126);
  await command(`generate ring --name ${name} --ranks 8 --steps 20`);
  const flags = Array.from({ length: 160 }, (_, at) => `--delay rank=${at % 8},step=${at >> 3},for=1us`).join(' ');
  const { run } = await command(`run ${name} ${flags}`);
  assert.ok(said(`runs`).length + said(`wait ${run}`).length < flags.length);
  await open(`/runs/${run}`);
  assert.ok((await region('Result').boundingBox()).y < 300);
  for (const width of [360, 800, 1280]) {
    await page.setViewportSize({ width, height: 1000 });
    for (const view of ['/', '/runs']) {
      await open(view);
      const cut = await page.locator('html, .scroll, td').evaluateAll((all) => all.filter((own) => own.scrollWidth > own.clientWidth + 1 || (own.matches('td') && own.clientHeight > 300)).map((own) => own.innerText));
      assert.deepEqual(cut, [], `${view} at ${width} px`);
    }
  }
});

test('a what-if on a second step group has that group’s figures', async () => {
  await importGroups('pair', [{ ranks: [0, 1, 2], steps: 30, workNs: () => 2e6 }, { ranks: [3, 4], steps: 10, workNs: () => 5e6 }]);
  const { run } = await command('run pair --slow-compute rank=4,by=10%');
  for (const view of ['', '?group=1']) {
    await open(`/runs/${run}${view}`);
    assert.match(await text(region('Result')), /mean step of ranks 3\.\.4 would take 5\.501 ms instead of 5\.001 ms/);
  }
  assert.match(await text(page.getByRole('row', { name: 'Predicted' })), /5\.501 ms/);
  assert.match(said(`wait ${run}`), /Step group 1, ranks 3\.\.4:\nThe mean step goes from 5\.001 ms to 5\.501 ms/);
});

test('a slow node is one row, and a recurring stall is said to recur once', async () => {
  const workNs = (rank, step) => (rank >> 1 === 2 ? 3e6 : 2e6) + (rank === 0 && step % 10 === 3 ? 40e6 : 0);
  await importGroups('slow', [{ ranks: [...Array(12).keys()], steps: 40, workNs }]);
  await open('/runs/slow/why?step=5');
  assert.match(`${await region('Where the time went').locator('td:first-child').allInnerTexts()}`, /^always slow in work, on 2 ranks of node 2, most on rank [45]$/);
  assert.equal(said('why slow --step 5').match(/always slow +work +2 /g).length, 1);
  await open('/runs/slow');
  for (const stalls of [await text(region('Stalls')), said('stalls slow')]) assert.equal(stalls.match(/one in every 10/g).length, 1);
});

test('a saved report has the pages’ answers and pictures, and needs nothing else', async () => {
  await open('/runs/ring/why?step=12');
  const chain = await text(region('The waits on the chain'));
  const [download] = await Promise.all([page.waitForEvent('download'), page.getByRole('button', { name: 'Save a report' }).click()]);
  await command('report ring --output ring.html');
  assert.ok(readFileSync(await download.path()).equals(readFileSync('ring.html')));
  const report = await openFile('ring.html');
  assert.ok((await text(report.getByRole('region', { name: 'Diagnosis' }))).includes((await command('diagnose ring')).answer));
  assert.equal(await text(report.getByRole('region', { name: 'The waits on the chain' })), chain);
  const drawn = await report.locator('canvas').evaluateAll((all) => all.filter((own) => own.getContext('2d').getImageData(0, 0, own.width, own.height).data.some(Boolean)).map((own) => own.parentElement.id));
  assert.deepEqual(drawn, ['step-chart', 'heat-map', 'timelines']);
});

test('a recording’s advice is the command line’s, and leads to its prediction', async () => {
  await open('/runs/ring');
  await page.getByRole('link', { name: 'Find the changes that pay' }).click();
  const { answer, advice: [first] } = await command('advise ring');
  await page.getByRole('link', { name: 'See the prediction' }).first().waitFor();
  assert.ok((await text(region('Advice'))).includes(answer));
  await page.getByRole('link', { name: 'See the prediction' }).first().click();
  await region('Result').waitFor();
  assert.equal(`${/run-\d+/.exec(page.url())}`, first.run);
  await command('report ring --output advice.html');
  assert.ok((await text((await openFile('advice.html')).getByRole('region', { name: 'Advice' }))).includes(first.assumes));
});

test('the layout of a coupled job leads to its prediction', async () => {
  for (const ranks of [32, 64]) await command(`generate coupled --name coupled${ranks} --ranks ${ranks} --steps 6 --seed 1`);
  const { answer, run } = await command('layout coupled32 coupled64 --ranks 48');
  await open('/layout');
  await page.getByLabel('Recordings').fill('coupled32, coupled64');
  await page.getByLabel('Ranks').fill('48');
  await page.getByRole('button', { name: 'Predict' }).click();
  await page.getByRole('link', { name: 'See the prediction' }).waitFor();
  assert.ok((await text(region('Components'))).includes(answer));
  await page.getByRole('link', { name: 'See the prediction' }).click();
  await region('Result').waitFor();
  assert.equal(`${/run-\d+/.exec(page.url())}`, run);
});

test('a prediction’s report leads with its result', async () => {
  await command(`report ${(await command('run pair --slow-compute rank=4,by=10%')).run} --output pair.html`);
  assert.match(await text((await openFile('pair.html')).locator('section').first()), /ranks 3\.\.4 would take 5\.501 ms/);
});

test('a report stays small, and its names stay text, whatever they are', async () => {
  const name = `</script><img src=x onerror=alert(1)><!--${'<'.repeat(100_000)}`;
  const rows = [...Array(12).keys()].flatMap((step) => [0, 1].flatMap((rank) => {
    const [start, end] = [step, step + 1].map((own) => own * 1.1e6 + (own > 6 ? 50e6 : 0));
    const done = rank ? start + 1e6 : end - 1e5;
    return [`${rank},<b>${rank},${step},compute,${name},${start},${done}`, `${rank},<b>${rank},${step},barrier,sync,${done},${end}`];
  }));
  writeFileSync('markup.csv', ['rank,node,step,op,region,start_ns,end_ns', ...rows].join('\n'));
  await command('import markup.csv --name markup');
  assert.ok((await command('report markup --output markup.html')).bytes < 2e6);
  for (const javaScriptEnabled of [true, false]) {
    const report = await openFile('markup.html', { javaScriptEnabled });
    assert.match(await report.locator('main').textContent(), /<img src=x onerror=alert\(1\)>/);
    assert.equal(await report.locator('img, b').count(), 0);
  }
});
