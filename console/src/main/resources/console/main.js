// Chooses the page, and frames it.
import { session } from './link/session.js';
import { useShortcuts, stepRow } from './keyboard.js';
import { isLost, live, startLive } from './link/live.js';
import { AccessPage } from './pages/access.js';
import { AlertsPage } from './pages/alerts.js';
import { ClusterPage } from './pages/cluster.js';
import { ComposePage, EditPage } from './pages/compose/page.js';
import { FleetPage } from './pages/fleet/page.js';
import { FollowUpPage } from './pages/follow-up.js';
import { IncidentsPage } from './pages/incident/page.js';
import { ListsPage } from './pages/lists/page.js';
import { OverviewPage } from './pages/overview/page.js';
import { QueriesPage } from './pages/queries.js';
import { QueryPage } from './pages/query/page.js';
import { SignInPage } from './pages/sign-in.js';
import { Empty, Notice } from './parts/basics.js';
import { ConnectionNotice, Header, ShortcutsDialog } from './parts/frame.js';
import { go, route, scrollToPlace } from './route.js';
import { toggleTheme } from './theme.js';
import { html, render, useEffect, useErrorBoundary, useLayoutEffect, useRef, useState } from './view.js';

const PAGES = new Map(
  Object.entries({ '': OverviewPage, queries: QueryPage, 'follow-up': FollowUpPage, new: ComposePage, edit: EditPage, fleet: FleetPage, cluster: ClusterPage, alerts: AlertsPage, incidents: IncidentsPage, lists: ListsPage, access: AccessPage }),
);

function Page({ state, path, params }) {
  // A page that breaks must say so: otherwise its last picture would stay, and look live.
  const [error] = useErrorBoundary((thrown) => console.error(thrown));
  const Chosen = path[0] === 'queries' && !path[1] ? QueriesPage : PAGES.get(path[0]);
  if (error) return html`<${Notice} tone="bad" title="This page failed">${error.message}<//>`;
  if (!Chosen) return html`<${Empty} title="There is no such page"><a href="#/queries">See the queries</a><//>`;
  if (state.queries || (Chosen === ClusterPage && state.status)) return html`<${Chosen} ...${state} id=${path[1]} params=${params} />`;
  return html`<${Empty} title="Connecting…">${state.status?.waiting_for ?? state.trouble}<//>`;
}

function SignedIn() {
  useEffect(startLive, []);
  const state = live.use();
  const { path, params } = route.use();
  const [helping, setHelping] = useState(false);
  const main = useRef();
  const place = path.join('/');
  useLayoutEffect(() => {
    if (!main.current.contains(document.activeElement)) main.current.focus({ preventScroll: true });
    return scrollToPlace();
  }, [place]);
  useEffect(() => {
    const title = [main.current.querySelector('h1')?.textContent, 'Highwater'].filter(Boolean).join(' · ');
    document.title = isLost(state) ? `Not live · ${title}` : title;
  });
  useShortcuts({
    o: () => go(''),
    q: () => go('queries'),
    n: () => go('new'),
    f: () => go('fleet'),
    c: () => go('cluster'),
    a: () => go('alerts'),
    i: () => go('incidents'),
    t: toggleTheme,
    j: () => stepRow(1),
    k: () => stepRow(-1),
    '/': () => main.current.querySelector('[type=search]')?.focus(),
    '?': () => setHelping(true),
  });
  return html`
    <button class="skip" onClick=${() => main.current.focus()}>Skip to the content</button>
    <${Header} ...${state} page=${path[0]} onHelp=${() => setHelping(true)} />
    <main ref=${main} tabindex="-1">
      <${ConnectionNotice} ...${state} />
      <${Page} key=${place} state=${state} path=${path} params=${params} />
    </main>
    ${helping && html`<${ShortcutsDialog} onClose=${() => setHelping(false)} />`}
  `;
}

function Console() {
  const { token, reason } = session.use();
  return token ? html`<${SignedIn} key=${token} />` : html`<${SignInPage} reason=${reason} />`;
}

render(html`<${Console} />`, document.getElementById('console'));
