// An incident as a document for its customer. It names no rule, query, destination, operator or switch.
// What is shown is also what is printed, copied and saved, so the plot is SVG and all of its look is in customer.css.
import { clock, dateTime, duration, percent, words, zonedTime } from '../../format.js';
import { href } from '../../route.js';
import { html, useRef, useState } from '../../view.js';
import { save } from '../query/csv.js';
import { intervalOf, peakOf, rate, rowsByMoment } from './figures.js';

const BREAKDOWNS = ['protocols', 'source_ports', 'destination_ports', 'sources', 'destinations'];

const timeOf = (text) => zonedTime(Date.parse(text));

function Course({ series: { start, step_seconds: step, values, peak } }) {
  const [startMs, highest] = [Date.parse(start), Math.max(...values)];
  const endMs = startMs + 1000 * step * values.length;
  const time = dateTime(startMs).slice(0, 10) === dateTime(endMs).slice(0, 10) ? clock : dateTime;
  return html`
    <figure>
      <div class="scale">${rate(highest, peak.unit)}</div>
      <svg viewBox="0 0 ${values.length} 100" preserveAspectRatio="none" role="img" aria-label="The traffic over time">
        ${values.map((value, i) => value > 0 && html`<rect x=${i + 0.05} width="0.9" y=${100 - (100 * value) / highest} height=${(100 * value) / highest} />`)}
      </svg>
      <div class="scale"><span>${time(startMs)}</span><span>${time(endMs)}</span></div>
      <figcaption>Each bar is the highest rate in ${duration(1000 * step)}. Where there is none, the traffic was not reported as above the threshold.</figcaption>
    </figure>
  `;
}

function Shares({ name, breakdown }) {
  const { shares, others } = rowsByMoment(breakdown);
  const table = (rows, second) => html`
    <table><tbody>
      ${rows.map((row) => html`<tr><td><bdi>${row.text}</bdi></td><td>${second(row)}</td><td>${rate(row.value, row.unit)}</td><td class="note">${intervalOf(row)}</td></tr>`)}
    </tbody></table>
  `;
  return html`
    <section>
      <h2>${words(name)}</h2>
      <p class="note">
        Of ${rate(breakdown.total, breakdown.unit)} at ${timeOf(breakdown.at)}.${breakdown.missing_switches > 0 && ' A part of the network was not measured then.'}
        ${!shares.length && ` It was widely spread: none had over ${percent(breakdown.listed_above)}.`}
      </p>
      ${table(shares, (row) => percent(row.share))}
      ${others.length > 0 && html`<p class="note">At other moments, and no part of that total:</p>${table(others, (row) => clock(Date.parse(row.at)))}`}
    </section>
  `;
}

/** Only a route that was announced has dropped anything, but an unconfirmed one may have. */
function Response({ routes, truncated }) {
  const announced = routes.filter(({ state }) => state === 'announced');
  const unconfirmed = routes.filter(({ state }) => state === 'unconfirmed');
  return html`
    <section>
      <h2>Mitigation</h2>
      ${announced.map(({ route, from, until }) => html`<p>A route to filter <code>${route}</code> was announced from ${timeOf(from)}${until ? ` to ${timeOf(until)}` : ', and still is'}.</p>`)}
      ${unconfirmed.map(({ route, from, until }) => html`<p>From ${timeOf(from)}${until ? ` to ${timeOf(until)}` : ' until now'}, a route to filter <code>${route}</code> was asked for, but not confirmed.</p>`)}
      ${!announced.length && html`<p>This record has no route that was announced against it.</p>`}
      ${truncated && html`<p class="note">There may have been more routes than are listed.</p>`}
    </section>
  `;
}

function Document({ incident, sheet }) {
  const { peak, breakdowns } = incident;
  const facts = [
    ['Began', timeOf(incident.start)],
    incident.end ? ['Ended', `${timeOf(incident.end)}, after ${duration(1000 * incident.seconds)}`] : ['State', `Still open, after ${duration(1000 * incident.seconds)}`],
    ['Peak', `${peakOf(incident)} at ${timeOf(peak.at)} (${intervalOf(peak)})`],
    incident.missing_switches > 0 && ['Coverage', 'A part of the network was not measured at times, so the true peak may have been higher.'],
    incident.vector && ['Traffic', incident.vector],
    ['Reference', incident.id],
  ];
  return html`
    <article class="document" ref=${sheet}>
      <h1>Incident report: <bdi>${incident.title}</bdi></h1>
      <table class="summary"><tbody>${facts.filter(Boolean).map(([name, value]) => html`<tr><th>${name}</th><td>${value}</td></tr>`)}</tbody></table>
      ${incident.series.map((series) => html`<${Course} series=${series} />`)}
      <${Response} ...${incident} />
      ${BREAKDOWNS.filter((name) => breakdowns[name]).map((name) => html`<${Shares} name=${name} breakdown=${breakdowns[name]} />`)}
      <p class="note">Rates are estimates. The range beside each holds the true value of what was measured.</p>
    </article>
  `;
}

/** A file that needs nothing else. The browser writes the markup, so labels stay text. */
function fileOf(sheet) {
  const title = Object.assign(document.createElement('title'), { textContent: sheet.querySelector('h1').textContent });
  const rules = [...document.querySelector('link[href$="customer.css"]').sheet.cssRules].map((rule) => rule.cssText);
  const head = `<meta charset="utf-8"><meta name="viewport" content="width=device-width">${title.outerHTML}<style>${rules.join('\n')}</style>`;
  return new Blob([`<!doctype html><html lang="en"><head>${head}</head><body>${sheet.outerHTML}</body></html>\n`], { type: 'text/html' });
}

export function CustomerReport({ incident }) {
  const sheet = useRef();
  const [copied, setCopied] = useState(false);
  // The clipboard's own API is missing on plain HTTP, and a selection keeps the tables for an email.
  const copy = () => {
    getSelection().selectAllChildren(sheet.current);
    setCopied(document.execCommand('copy'));
  };
  return html`
    <div class="row unprinted">
      <a href=${href(`incidents/${incident.id}`)}>Back to ${incident.id}</a>
      <small class="grow">This leaves out your rules, operators and switches. Check that its addresses are the customer's to see.</small>
      <button onClick=${copy} onBlur=${() => setCopied(false)}>${copied ? 'Copied' : 'Copy'}</button>
      <button onClick=${() => print()}>Print</button>
      <button class="primary" onClick=${() => save(fileOf(sheet.current), `incident-${incident.id}.html`)}>Save as a file</button>
    </div>
    <${Document} incident=${incident} sheet=${sheet} />
  `;
}
