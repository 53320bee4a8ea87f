// What surrounds every page.
import { clock, whole } from '../format.js';
import { isLost } from '../link/live.js';
import { tellOfSignOut } from '../link/api.js';
import { signOut } from '../link/session.js';
import { theme, toggleTheme } from '../theme.js';
import { html } from '../view.js';
import { Badge, Dialog, Facts, Notice, isAdministrator } from './basics.js';

const SHORTCUTS = [
  ['o q f c a i', 'Overview, queries, fleet, cluster, alerts, incidents'],
  ['n', 'New query'],
  ['/', 'Search'],
  ['j k', 'Next and previous row; Enter opens it'],
  ['← →', 'Earlier and later epoch, or switch on the map'],
  ['l', 'Back to the live answer'],
  ['Ctrl+Enter', 'Submit the query'],
  ['t', 'Light or dark'],
];

export function Header({ me, status, lostAtMs, page, onHelp }) {
  const away = status ? status.switches.enrolled - status.switches.connected : 0;
  const down = status?.coordinators.filter((member) => !member.reachable).length ?? 0;
  const link = (path, label, trouble) => html`
    <a href="#/${path}" aria-current=${page === path ? 'page' : null}>
      ${label}${trouble && html`<${Badge} tone="bad">${trouble}<//>`}
    </a>
  `;
  const [tone, text] = !status ? ['warn', 'Connecting'] : lostAtMs ? ['bad', 'Reconnecting'] : ['good', `Live from ${status.name}`];
  return html`
    <header class="top">
      <a class="brand" href="#/"><img src="icon.svg" alt="" width="24" height="24" />Highwater</a>
      <nav>
        ${link('', 'Overview')} ${link('queries', 'Queries')} ${link('incidents', 'Incidents')} ${link('fleet', 'Fleet', away > 0 && `${whole(away)} disconnected`)}
        ${link('cluster', 'Cluster', down > 0 && `${down} down`)} ${link('alerts', 'Alerts', status?.firing_alerts > 0 && `${whole(status.firing_alerts)} firing`)}
        ${link('lists', 'Lists')} ${isAdministrator(me) && link('access', 'Access')}
      </nav>
      <span class="connection ${tone}" role="status">${text}</span>
      <a class="button primary" href="#/new">New query</a>
      <button class="quiet" onClick=${toggleTheme}>${theme.use() === 'dark' ? 'Light' : 'Dark'}</button>
      <button class="quiet" onClick=${onHelp}>Shortcuts</button>
      <button class="quiet" title=${me?.role} onClick=${() => signOut(tellOfSignOut)}>Sign out ${me?.owner}</button>
    </header>
  `;
}

export function ConnectionNotice({ status, lostAtMs, refusal, trouble }) {
  if (!isLost({ lostAtMs })) return null;
  const why = trouble ?? (status.waiting_for ? `${status.name}: ${status.waiting_for}` : (refusal ?? 'no coordinator is streaming'));
  return html`
    <${Notice} tone="bad" title="Not live">
      Nothing new since ${clock(lostAtMs)} (${why}). The console keeps trying every coordinator, and will catch up.
    <//>
  `;
}

export const ShortcutsDialog = ({ onClose }) => html`
  <${Dialog} title="Keyboard shortcuts" onClose=${onClose}>
    <div class="stack">
      <${Facts} rows=${SHORTCUTS.map(([keys, what]) => [keys.split(' ').map((key) => html`<kbd>${key}</kbd>`), what])} />
      <div class="row end"><button onClick=${onClose}>Close</button></div>
    </div>
  <//>
`;
