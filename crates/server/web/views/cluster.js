// The cluster's health, its queue and its servers.

import { get } from '../api.js';
import { card, h, table, terms, withCode } from '../dom.js';
import { live } from '../loading.js';
import { bytes, count } from '../words.js';
import { badge, queueCard } from './runs.js';

/** @param {Cluster} cluster */
function problems({ problems, notices = [] }) {
  const lines = [...problems, ...notices];
  return lines.length > 0 && h('div', { class: 'notice' }, h('strong', {}, 'The cluster needs attention'), h('ul', {}, lines.map((text) => h('li', {}, withCode(text)))));
}

const isUp = (/** @type {ServerInfo} */ { alive, silent }) => alive && !silent;

/** @param {ServerInfo} server */
function serverState({ alive, silent, draining }) {
  if (silent || !alive) return badge(silent ? 'no answer' : 'down', 'alarm');
  return draining ? badge('draining', 'faint') : badge('up', 'good');
}

/** Those that are down come first. @param {Cluster} cluster @param {boolean} isStale */
function serverTable({ servers, leader }, isStale) {
  const rows = servers.toSorted((one, other) => Number(isUp(one)) - Number(isUp(other))).map((server) => [
    `${server.id}`, server.address, server.machine, count(server.cores), bytes(server.memory_bytes),
    server.id === leader ? 'leader' : server.voter && 'voter',
    isStale ? badge('unknown', 'faint') : serverState(server),
  ]);
  return table(['>Server', 'Address', 'Machine', '>Cores', '>Memory', 'Role', 'State'], rows);
}

/** @param {Visit} visit */
export function clusterView(visit) {
  return live(visit, () => get(visit, 'cluster', { stale: true }), (/** @type {Cluster} */ cluster, isStale) => {
    const up = cluster.servers.filter(isUp);
    return [
      h('div', { class: 'row' }, h('h1', {}, 'Cluster'), cluster.healthy && !isStale && badge('healthy', 'good')),
      problems(cluster),
      !isStale && h('section', { class: 'card' }, terms('figures', [
        ['Servers up', `${count(up.length)} of ${count(cluster.servers.length)}`],
        ['Cores', count(up.reduce((sum, server) => sum + server.cores, 0))],
        ['Copies of each chunk', count(cluster.copies)],
        ['Copies still to be made', count(cluster.under_replicated)],
      ])),
      queueCard(visit, cluster.queue),
      card('Servers', null, serverTable(cluster, isStale)),
    ];
  });
}
