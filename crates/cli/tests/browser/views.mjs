// The web view in Chromium, as a user meets it. tests/cli/web.rs starts a cluster and runs this.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { command, settled } from './browser.mjs';
import { arrive, faults, importGroups, newPage, open, page, press, rankTip, region, text, tip, ui, written } from './reader.mjs';

const MARKUP = '<img src=x onerror=alert(1)>';

/** The colour of a chart at a share of its width and height. */
const pixel = (chart, across, down) => page.locator(`#${chart} canvas`).evaluate(
  (canvas, [x, y]) => `${canvas.getContext('2d').getImageData(x * canvas.width, y * canvas.height, 1, 1).data}`, [across, down]);

test('an empty cluster says how to begin, and a new trace appears by itself', async () => {
  await page.getByText('No traces yet').waitFor();
  assert.doesNotMatch(page.url(), /key=/);
  await command('generate ring --name ring --ranks 64 --steps 50 --seed 1 --stall rank=40,step=12,for=20ms');
  await page.getByRole('row', { name: /ring 64 2 50 .*ready/ }).waitFor();
});

test('the keyboard alone leads from a trace to the origin of its stall', async () => {
  await page.getByRole('link', { name: 'ring', exact: true }).press('Enter');
  await arrive(/runs\/run-1~[0-9a-f]{8}$/);
  assert.match(await text(region('Stalls')), /Step 12.*rank 40 on node 1/s);
  for (let tabs = 0; await page.locator('#step-chart:focus').count() === 0; tabs++) {
    assert.ok(tabs < 10 + await region('Diagnosis').locator('a, button').count());
    await press('Tab');
  }
  assert.match(await tip('step-chart'), /Step 12\n23\.\d\d ms\nA stall/);
  await press('Enter');
  await arrive(/run-1~[0-9a-f]{8}\/why\?step=12$/);
  const why = await command('why ring --step 12');
  assert.ok((await text(region('Answer'))).includes(why.answer));
});

test('a name is pinned to its run, and a long chain is paged from origin to victim', async () => {
  await open('/runs/ring/why?step=41&rank=10');
  assert.match(page.url(), /runs\/run-1~[0-9a-f]{8}\/why\?step=41&rank=10$/);
  const chain = (await command('why ring --step 41 --rank 10')).chain.map((entry) => `${entry.rank}`).reverse();
  assert.equal(chain.length, 31);
  const ranks = () => region('The waits on the chain').locator('td:nth-child(2)').allInnerTexts();
  assert.deepEqual(await ranks(), chain.slice(0, 21));
  await page.getByRole('link', { name: 'Next' }).click();
  await arrive(/hop=20/);
  await page.reload();
  await settled(page);
  assert.deepEqual(await ranks(), chain.slice(20));
});

test('the pictures show the wave, in light and dark', async () => {
  await open('/runs/run-1/why?step=12');
  const [origin, waiting] = [await pixel('timelines', 0.3, 0.3), await pixel('timelines', 0.3, 0.65)];
  assert.deepEqual([origin, waiting], ['179,60,0,255', '240,176,64,255']);
  await page.emulateMedia({ colorScheme: 'dark' });
  await settled(page);
  assert.equal(await pixel('timelines', 0.3, 0.65), '221,154,38,255');
  await page.emulateMedia({ colorScheme: 'light' });
});

test('the map of nodes zooms to ranks, and a rank opens its own wait', async () => {
  await open('/runs/run-1');
  await page.locator('#heat-map').focus();
  await press('ArrowDown', ...Array(12).fill('ArrowRight'), 'Shift+ArrowRight', 'Enter');
  await arrive(/span=12..13&nodes=1..1&by=rank&own=true$/);
  await press(...Array(9).fill('ArrowDown'), ...Array(10).fill('PageDown'));
  assert.match(await rankTip(), /Rank 41, step 12\nwaiting 100.0%/);
  await press('ArrowUp');
  assert.match(await rankTip(), /Rank 40, step 12\nwaiting 0.0%/);
  await press('ArrowDown', 'Enter');
  await arrive(/why\?span=12..13&nodes=1..1&.*step=12&rank=41$/);
  assert.match(await text(region('Answer')), /^Rank 41 waited 20.00 ms in step 12 because rank 40/);
});

test('dragging over step times zooms', async () => {
  await open('/runs/run-1');
  const { x, y, width } = await page.locator('#step-chart').boundingBox();
  await page.mouse.move(x + width / 2, y + 100);
  await page.mouse.down();
  await page.mouse.move(x + width - 5, y + 100);
  await page.mouse.up();
  await arrive(/steps=2\d..49/);
  await page.locator('#step-chart').focus();
  await press('Home');
  assert.match(await tip('step-chart'), /^Step 2\d\n/);
});

test('waits lists the rank that caused most', async () => {
  await open('/runs/run-1/waits');
  const { ranks } = await command('waits ring');
  const most = ranks.reduce((best, rank) => (rank.caused_ns > best.caused_ns ? rank : best));
  assert.equal(await text(region('By rank').locator('td').first()), `${most.rank} on node ${most.node}`);
  assert.match(await text(region('Efficiency')), /Parallel efficiency of MPI\n\d+\.\d%/);
  await page.locator('#steps').fill('8-12');
  await press('Enter');
  assert.equal(await page.locator('#steps:focus:user-invalid').count(), 1);
});

test('a what-if names a wrong region, then lays its seeds over the recording', async () => {
  await open('/runs/run-1/what-if');
  const values = (list) => page.locator(`#${list} option`).evaluateAll((all) => all.map((option) => option.value));
  assert.deepEqual([await values('node-names'), await values('region-names')], [['0', '1'], ['halo', 'pack', 'work']]);
  await page.getByLabel('Node', { exact: true }).fill('1');
  await page.getByLabel('Region').fill('hallo');
  await press('Enter');
  assert.match(await text(page.getByRole('alert')), /no region "hallo".*"halo"/);
  await page.getByLabel('Region').fill('');
  await press('Enter');
  await region('Result').waitFor();
  await settled(page);
  const run = await command('run ring --jitter node=1,share=2%,detour=1ms --seeds 8');
  assert.ok(page.url().endsWith(run.permanent_id));
  assert.ok((await text(region('Result'))).includes(`(+${run.spread[0].mean_step.change_percent.toFixed(2)}%)`));
  await page.locator('#step-chart').focus();
  await press('End');
  assert.match(await tip('step-chart'), /Step 49\n.*\nrecorded 3.0\d\d ms .*\nseeds: .* to /);
});

test('a stall can be taken out', async () => {
  await open('/runs/run-1/why?step=12');
  await page.getByRole('button', { name: 'Run without this stall' }).click();
  assert.match(await text(region('Result')), /would take 3.0\d\d ms instead of 3.4\d\d ms/);
  await page.getByRole('link', { name: 'Change the scenario' }).click();
  assert.match(await page.getByLabel('The same as a command').innerText(), /of=stall/);
});

test('names from a trace stay text', async () => {
  const rows = ['rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request'];
  for (let step = 0, start = 0; step < 12; step++) {
    const lengths = [step === 6 ? 50e6 : 1e6, 1e6];
    const end = start + lengths[0] + 1000;
    lengths.forEach((length, rank) => rows.push(
      `${rank},${MARKUP}${rank},${step},compute,${MARKUP},${start},${start + length},,,,,`,
      `${rank},${MARKUP}${rank},${step},barrier,sync,${start + length},${end},,,0,0,`));
    start = end;
  }
  writeFileSync('markup.csv', rows.join('\n'));
  await command('import markup.csv --name markup');
  for (const view of ['', '/why?step=6', '/waits', '/what-if']) {
    await open(`/runs/markup${view}`);
    assert.ok((await page.locator('main').textContent()).includes(MARKUP), view);
    assert.equal(await page.locator('main img').count(), 0);
  }
  await assert.rejects(page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP), /TrustedHTML/);
  await settled(page);
  faults.length = 0;
});

test('a step group is chosen once, and every view follows it', async () => {
  await importGroups('pair', [
    { ranks: [0, 1, 2], steps: 30, workNs: () => 2e6 },
    { ranks: [3, 4], steps: 10, workNs: (rank, step) => (rank === 4 && step === 7 ? 56e6 : 6e6) },
  ]);
  await open('/runs/pair');
  const stalls = await text(region('Stalls'));
  assert.equal(await region('Stalls').locator('tbody tr').count(), 1);
  assert.match(stalls, /Around step 29, rank 4 on node 2 computed 50.00 ms longer than [a-z ]+ in work during step 7/);
  assert.match(stalls, /those of group 0, ranks 0..2. Group 1, ranks 3..4, has 10 steps, 1 of them long/);
  await page.getByLabel('Step group').selectOption('1');
  await arrive(/group=1/);
  // Node 1 holds a rank of each group, and only this group's counts.
  await page.locator('#heat-map').focus();
  await press('Home', ...Array(7).fill('ArrowRight'));
  assert.match(await tip('heat-map'), /Node 1, step 7\nits mean rank waited 50.00 ms/);
  await region('Stalls').getByRole('link', { name: 'Step 7' }).click();
  await arrive(/why\?group=1&step=7/);
  assert.match(await text(region('Answer')), /rank 4, step 7/);
  await open('/runs/pair/why?step=7&rank=3');
  await arrive(/group=1/);
  assert.match(await text(region('The waits on the chain').locator('tbody tr').first()), /^origin\s+4/);
});

test('a chain with no origin names none', async () => {
  await importGroups('uneven', [{ ranks: [0, 1, 2, 3], steps: 20, workNs: (rank) => (rank === 2 ? 3e6 : 2e6) }]);
  assert.equal((await command('why uneven --step 5 --rank 0')).origin, null);
  await open('/runs/uneven/why?step=5&rank=0');
  assert.deepEqual(await region('The waits on the chain').locator('td:first-child').allInnerTexts(), ['0', '1']);
  await region('which has no single origin').waitFor();
});

test('a merged column or bar says what it holds', async () => {
  await command('generate ring --name long --ranks 4 --ranks-per-node 2 --steps 2000 --stall rank=1,step=1000,for=9ms');
  await open('/runs/long');
  await page.locator('#heat-map').focus();
  await press('Home');
  assert.match(await tip('heat-map'), /^Node 0, steps 0..4\n/);
  await open('/runs/long/why?step=1000&time=0..6000000000');
  await page.locator('#timelines').focus();
  await press('Home', 'ArrowRight');
  assert.match(await tip('timelines'), /\d+ short pieces over \d\.\d+ ms\nMostly Compute, the longest for [23]\.\d+ ms/);
});

test('a stall is labelled with its own time, beside a longer step that is not one', async () => {
  const chart = (route) => route.fetch().then(async (response) => {
    const json = await response.json();
    if (json.columns.length > 1) Object.assign(json.columns[2], { first: 12, last: 13, worst: 12, worst_ns: 23e6, max_ns: 90e6, unusual: 1 });
    await route.fulfill({ response, json });
  });
  await page.route(/step-chart/, chart);
  const texts = await written('/runs/run-1?steps=10..20');
  await page.unroute(/step-chart/, chart);
  assert.deepEqual([...new Set(texts.filter((own) => /^step \d+:/.test(own)))], ['step 12: 23.00 ms']);
  assert.match(await page.getByRole('link', { name: 'Waits' }).getAttribute('href'), /waits\?steps=10..20$/);
});

test('lists give the mean over the seeds', async () => {
  const { run, spread: [{ mean_step: all }], against_recording: first } = await command('run ring --jitter node=1,share=2%,detour=1ms --seeds 8');
  assert.notEqual(all.change_percent.toFixed(2), first.mean_step.change_percent.toFixed(2));
  await open('/runs');
  assert.ok((await text(page.getByRole('row', { name: `${run} ring` }))).endsWith(`+${all.change_percent.toFixed(2)}%`));
});

test('the form runs what it shows, marks what is wrong, and keeps what was typed', async () => {
  await open('/runs/run-1/what-if');
  const [seeds, sweep, shown] = [page.getByLabel('Seeds'), page.getByLabel('Sweep'), () => text(page.getByLabel('The same as a command'))];
  const focused = () => page.locator(':focus:user-invalid').evaluate((input) => `${input.labels[0].firstChild.data}: ${input.validationMessage}`);
  await seeds.fill('4');
  await sweep.fill('network.latency=1,10');
  await page.getByRole('button', { name: 'Remove' }).click();
  await sweep.focus();
  assert.deepEqual([await seeds.inputValue(), await shown()], ['1', 'ripplecast run ring --sweep network.latency=1,10']);
  await press('Enter');
  assert.match(await focused(), /^Sweep a setting: Give 1 a unit/);
  await sweep.fill('');
  await page.getByRole('button', { name: '+ OS jitter' }).click();
  assert.match(await shown(), /--seeds 4$/);
  await page.getByRole('button', { name: '+ A delay' }).click();
  await page.getByLabel('Length', { exact: true }).fill('');
  await press('Enter');
  assert.match(await focused(), /^Length: /);
  await page.getByLabel('Length', { exact: true }).fill('7ms');

  const typed = await shown();
  await open('/runs');
  await page.goBack();
  await settled(page);
  assert.equal(await shown(), typed);
  await page.route(/v1\/runs\?/, (route) => route.abort(), { times: 1 });
  await page.getByRole('button', { name: 'Run', exact: true }).click();
  await page.getByRole('button', { name: 'Try again' }).click();
  assert.match(await text(region('Result')), /over 4 seeds/);
  assert.match(await text(), /--delay for=7ms/);
});

test('every kind of change survives the label and the form', async () => {
  const call = async (path, body) => (await fetch(`${process.env.RIPPLECAST_URL.split(',')[0]}/v1/${path}`, {
    headers: { Authorization: `Bearer ${process.env.RIPPLECAST_TOKEN}`, 'Content-Type': 'application/json' }, ...(body && { method: 'POST', body }),
  })).json();
  writeFileSync('bare.csv', ['rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request', ...[0, 1, 2, 3].flatMap((step) => [0, 1].flatMap((rank) => {
    const [start, work] = [step * 9e6, (rank + 1) * 3e6];
    return [`${rank},${rank},${step},compute,,${start},${start + 1e6},,,,,`, `${rank},${rank},${step},compute,it's work,${start + 1e6},${start + work},,,,,`,
      `${rank},${rank},${step},send,halo,${start + work},${start + work + 1e3},${1 - rank},0,0,8,`,
      `${rank},${rank},${step},recv,halo,${start + work + 1e3},${start + 7e6},${1 - rank},0,0,8,`,
      `${rank},${rank},${step},barrier,sync,${start + 7e6},${start + 9e6},,,0,0,`];
  }))].join('\n'));
  await command('import bare.csv --name bare');
  const { kinds } = await call('scenario-kinds');
  assert.ok(['jitter', 'trim', 'balance', 'shorten', 'loggp'].every((name) => kinds.some(({ kind }) => kind === name)));
  const scenarios = [
    ...kinds.map(({ kind, example }) => JSON.stringify({ [kind]: [example], ...(kind === 'loggp' && { costs: 'model' }) })),
    '{"shorten":[{"rank":"1","event":"1","by":"1ms","part":"event","times":"predicted"}]}',
    '{"trim":[{"to":"10us","only":"","of":"compute"}],"slow_comm":[{"by":"20%","kind":"collective"}]}',
    `{"slow_compute":[{"by":"50%","only":""},{"by":"-10%","region":"it's work","rank":"0,1"}]}`,
    '{"jitter":[{"share":"9%","pattern":"periodic","shared":"node"}],"seed":18446744073709551001,"seeds":2,"sweep":{"setting":"jitter.detour","values":["1ms","2ms"]}}',
  ];
  for (const scenario of scenarios) {
    const { run, state } = await call('runs?wait_ms=60000', `{"trace":"bare","scenario":${scenario}}`);
    assert.equal(state, 'published', scenario);
    await open(`/runs/${run}`);
    // An identical scenario finds the same run, so nothing was lost on the way.
    const label = await text(page.locator('h1 + code'));
    const { stdout } = await promisify(execFile)('sh', ['-c', `"$RIPPLECAST" run bare --json ${label}`]);
    assert.equal(JSON.parse(stdout).run, run, label);
    await page.getByRole('link', { name: 'Change the scenario' }).click();
    await page.getByRole('button', { name: 'Run', exact: true }).click();
    await region('Result').waitFor();
    assert.ok(new RegExp(`/${run}~[0-9a-f]{8}$`).test(page.url()), scenario);
  }
});

test('views of one timeline say which seed and sweep value it is', async () => {
  const { run } = await command('run ring --jitter node=1 --sweep jitter.share=3%,6% --seed 5 --seeds 2');
  for (const view of ['', '/why?step=12', '/waits']) {
    await open(`/runs/${run}${view}`);
    assert.match(await text(page.getByRole('note')), /jitter.share=3% with seed 5, the first of this run’s 4 timelines/);
  }
  await open('/runs/run-1/waits');
  assert.equal(await page.getByRole('note').count(), 0);
});

test('what is wrong is named', async () => {
  for (const [view, expected] of [
    ['/runs/run-999', /run-999/],
    ['/traces/rung', /There is no trace "rung". The traces are: ring/],
    ['/runs/run-1/why?step=900', /no step 900/],
    ['/runs/run-1/waits?steps=9..3', /runs backwards/],
  ]) {
    await open(view);
    assert.match(await text(page.getByRole('alert')), expected);
  }
  await open('/nowhere');
  assert.match(await text(), /no such page/);
  const stranger = await newPage(ui.at('/'));
  assert.match(await text(stranger.getByRole('alert')), /not signed in/);
  await stranger.close();
});

test('a server serves the pages itself, to those with a token', async () => {
  const direct = await newPage(`${process.env.RIPPLECAST_URL.split(',')[1]}/#/runs`);
  await direct.locator('#token:focus').waitFor();
  await direct.keyboard.type('wrong');
  await direct.keyboard.press('Enter');
  assert.match(await text(direct.getByRole('alert')), /not known/);
  await direct.getByLabel('Token').fill(process.env.RIPPLECAST_TOKEN);
  await direct.keyboard.press('Enter');
  await direct.getByRole('row', { name: /run-1 ring as recorded admin .*published/ }).waitFor();
  await direct.close();
});

test('the view outlives a server, and says when `ui` has ended', async () => {
  await open('/cluster');
  assert.match(await text(), /healthy.*3 of 3/s);
  process.kill(JSON.parse(process.env.SERVERS)[0].pid, 'SIGKILL');
  await page.getByText('2 of 3').waitFor();
  await open('/runs/run-1/why?step=13&rank=38');
  assert.match(await text(region('Answer')), /because rank 40/);
  await open('/runs');
  await ui.stop();
  assert.match(await text(page.getByRole('alert')), /does not answer/);
});
