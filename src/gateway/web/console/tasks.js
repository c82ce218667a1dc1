// Runs the asynchronous work of a page until its abort signal fires.

import { createErrorMessage } from "./components.js";

export function waitMilliseconds(duration) {
  return new Promise((resolve) => setTimeout(resolve, duration));
}

/**
 * Returns a function that aborts its previous task and starts another. A task takes an abort
 * signal and returns the new children of `container`; if it throws, the error replaces them.
 */
export function createRenderer(container, pageSignal) {
  let controller;
  return async (task) => {
    controller?.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([pageSignal, controller.signal]);
    container.ariaBusy = "true";
    const children = await task(signal).catch((error) => [createErrorMessage(error.message)]);
    if (!signal.aborted) {
      container.replaceChildren(...children.filter(Boolean));
      container.ariaBusy = "false";
    }
  };
}

/** Calls `refresh` while the tab is visible, until it returns true. Returns an error element. */
export function startPolling(refresh, intervalMilliseconds, signal) {
  const message = createErrorMessage();
  const runLoop = async () => {
    for (let isFinal = false; !isFinal && !signal.aborted; ) {
      try {
        isFinal = !document.hidden && (await refresh());
        message.textContent = "";
      } catch (error) {
        message.textContent = `The page is not up to date: ${error.message}`;
      }
      await waitMilliseconds(intervalMilliseconds);
    }
  };
  runLoop();
  return message;
}
