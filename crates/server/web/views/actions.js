// Buttons that make the server do something: run a scenario, or write a report.

import { go, viewAddress } from '../address.js';
import { getFile, newKey, post } from '../api.js';
import { button, fill, h } from '../dom.js';
import { errorNotice } from '../loading.js';

/** How long a submit waits, so that a quick run opens on its result. */
const WAIT_MS = 700;
/** How long a browser may take to save a file that it has. */
const SAVING_MS = 600_000;

/** A button that is off while it acts, with any failure beside it. @param {string} label @param {() => Promise<void>} act */
export function actionButton(label, act, outlastsView = false) {
  const trouble = h('div', { hidden: true });
  const press = async () => {
    [control.disabled, trouble.hidden] = [true, true];
    await act().catch((error) => {
      fill(trouble, errorNotice(error, press));
      trouble.hidden = false;
      if (!trouble.isConnected && outlastsView) document.querySelector('main')?.prepend(trouble);
    });
    control.disabled = false;
  };
  const control = button(label, press);
  return [control, trouble];
}

/** Queues a run and opens it. @param {RunVisit} visit @param {object} request */
export async function submit(visit, request) {
  const run = await post(visit, `runs?wait_ms=${WAIT_MS}`, { trace: visit.run.trace, key: newKey(), ...request });
  go(viewAddress({ ...visit, run }));
}

/** A link cannot carry the token, so the file is fetched first. @param {Visit} visit @param {string} run @param {string} name @param {Settings} settings */
export function reportButton(visit, run, name, settings = {}) {
  return actionButton('Save a report', async () => {
    // The reader may look at other views meanwhile.
    const lasting = { ...visit, signal: new AbortController().signal };
    const href = URL.createObjectURL(await getFile(lasting, `runs/${encodeURIComponent(run)}/report`, settings));
    h('a', { href, download: `${name}.html` }).click();
    setTimeout(() => URL.revokeObjectURL(href), SAVING_MS);
  }, true);
}
