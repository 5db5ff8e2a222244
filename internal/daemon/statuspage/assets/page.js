// Keeps the page current, and asks for a token when the node wants one.

import {followSchema, forgetAnswers} from './ask.js';
import {showCluster} from './cluster.js';
import {byId, call, token, update} from './common.js';

const refreshMs = 2000;
// lateMs is longer than a node waits for a silent peer's report, so one silent peer doesn't make the node seem so.
const lateMs = 2500;

let shownAt; // when the figures on the page arrived
let turn = 0;
let awaitingToken = false; // the node has refused the last one, so asking again is pointless

function showVerdict(tone, words) {
  byId('verdict').className = tone;
  update(byId('verdict'), words);
}

// Old figures must not pass for live ones.
function showTrouble(tone, words) {
  showVerdict(tone, words);
  byId('cluster').className = 'stale';
}

function showAge() {
  const seconds = Math.floor((Date.now() - shownAt) / 1000);
  update(byId('age'), byId('cluster').hidden ? '' : `as of ${seconds} s ago`);
}

async function refresh() {
  const mine = ++turn;
  const late = setTimeout(() => {
    if (mine === turn && !byId('verdict').matches('.bad')) showTrouble('warn', 'This node is slow to answer.');
  }, lateMs);
  try {
    const status = await call('v1/admin/status');
    await followSchema(status.cluster, status.schema_version);
    if (mine !== turn) return;
    showVerdict(...showCluster(status));
    shownAt = Date.now();
    Object.assign(byId('cluster'), {hidden: false, className: ''});
    byId('sign-out').hidden = !token.get();
    byId('sign-in').hidden = true;
  } catch (error) {
    if (mine !== turn) return;
    if (error.code === 'unauthenticated' || error.code === 'forbidden') {
      showVerdict('warn', token.get() ? `Refused: ${error.message}.` : 'This cluster needs a token.');
      token.forget();
      forgetAnswers();
      awaitingToken = true;
      byId('cluster').hidden = byId('sign-out').hidden = true;
      byId('sign-in').hidden = false;
    } else {
      showTrouble('bad', error.code ? `No status: ${error.message}.` : `${error.message}.`);
      // During an outage a node may be unable to judge the token, so the user must be able to correct it.
      if (token.get() && byId('cluster').hidden) byId('sign-in').hidden = false;
    }
  } finally {
    clearTimeout(late);
    showAge();
  }
}

async function keepCurrent() {
  if (!document.hidden && !awaitingToken) await refresh();
  setTimeout(keepCurrent, refreshMs);
}

byId('sign-in').onsubmit = event => {
  event.preventDefault();
  token.set(encodeURIComponent(byId('token').value.trim())); // a header takes no stray character from a paste
  byId('token').value = '';
  awaitingToken = false;
  refresh();
};
byId('sign-out').onclick = () => {
  token.forget();
  location.reload();
};
document.onvisibilitychange = () => {
  if (document.hidden || awaitingToken) return;
  if (Date.now() - shownAt > refreshMs + lateMs) showTrouble('quiet', 'Loading…'); // a hidden tab doesn't refresh
  refresh();
};
setInterval(showAge, 1000);
keepCurrent();
