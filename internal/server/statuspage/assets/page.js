// Keeps the page current, and asks for a token when the node wants one.

import {followSchema} from './ask.js';
import {showCluster} from './cluster.js';
import {byId, call, token} from './common.js';

const refreshMs = 2000;

function showVerdict(className, textContent) {
  Object.assign(byId('verdict'), {className, textContent});
}

async function refresh() {
  try {
    const status = await call('v1/admin/status');
    await followSchema(status.schema_version);
    showVerdict(...showCluster(status));
    Object.assign(byId('cluster'), {hidden: false, className: ''});
    byId('sign-in').hidden = true;
    byId('sign-out').hidden = !token.get();
  } catch (error) {
    if (error.code === 'unauthenticated' || error.code === 'forbidden') {
      showVerdict('warn', token.get() ? `Refused: ${error.message}.` : 'This cluster needs a token.');
      token.forget();
      byId('cluster').hidden = byId('sign-out').hidden = true;
      byId('sign-in').hidden = false;
    } else { // old figures must not pass for live ones
      showVerdict('bad', error.code ? `No status: ${error.message}.` : 'This node does not answer.');
      byId('cluster').className = 'stale';
    }
  }
}

async function keepCurrent() {
  if (!document.hidden && byId('sign-in').hidden) await refresh();
  setTimeout(keepCurrent, refreshMs);
}

byId('sign-in').onsubmit = event => {
  event.preventDefault();
  token.set(encodeURIComponent(byId('token').value.trim())); // a header takes no stray character from a paste
  byId('token').value = '';
  refresh();
};
byId('sign-out').onclick = () => {
  token.forget();
  location.reload();
};
keepCurrent();
