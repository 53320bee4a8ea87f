// The one place that knows where the component library comes from.
import htm from './lib/htm/htm.module.js';

export const { render, Component } = window.preact;
export const { useState, useEffect, useLayoutEffect, useMemo, useRef, useErrorBoundary } = window.preactHooks;
export const html = htm.bind(window.preact.h);

/** A value that components can follow. */
export function observable(value) {
  const listeners = new Set();
  return {
    get: () => value,
    set(next) {
      value = next;
      listeners.forEach((listener) => listener());
    },
    use() {
      const [, redraw] = useState(0);
      useLayoutEffect(() => {
        const listener = () => redraw((count) => count + 1);
        listeners.add(listener);
        return () => listeners.delete(listener);
      }, []);
      return value;
    },
  };
}

/** The width of an element in pixels, as it changes. */
export function useWidth(element) {
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => setWidth(Math.floor(entry.contentRect.width)));
    observer.observe(element.current);
    return () => observer.disconnect();
  }, []);
  return width;
}
