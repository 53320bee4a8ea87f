// Single keys that act anywhere but in a field or a dialog.
import { useLayoutEffect, useRef } from './view.js';

/** @param actions by the key's name, for as long as the component is shown */
export function useShortcuts(actions) {
  const latest = useRef();
  latest.current = actions;
  useLayoutEffect(() => {
    const onKey = (event) => {
      const typing = event.target.closest('input, textarea, select, dialog');
      const action = latest.current[event.key];
      if (!action || typing || event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      action();
    };
    addEventListener('keydown', onKey);
    return () => removeEventListener('keydown', onKey);
  }, []);
}

/** Moves the focus among the page's rows, which mark their link or button with data-row. */
export function stepRow(step) {
  const rows = [...document.querySelectorAll('main [data-row]')];
  rows[Math.max(0, rows.indexOf(document.activeElement) + step)]?.focus();
}
