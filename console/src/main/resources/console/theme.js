// Light or dark: the system's choice, until the reader makes one.
import { observable } from './view.js';

const system = matchMedia('(prefers-color-scheme: dark)');
export const theme = observable();

function apply() {
  const name = localStorage.getItem('theme') ?? (system.matches ? 'dark' : 'light');
  document.documentElement.dataset.theme = name;
  theme.set(name);
}

export function toggleTheme() {
  localStorage.setItem('theme', theme.get() === 'dark' ? 'light' : 'dark');
  apply();
}

/** A colour of theme.css, for a canvas. */
export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

system.addEventListener('change', apply);
apply();

/** The look of a plot's axis in the present theme. */
export const plotAxis = () => ({ stroke: colour('muted'), font: '11px Inter, sans-serif', ticks: { show: false }, grid: { stroke: colour('line'), width: 1 } });
