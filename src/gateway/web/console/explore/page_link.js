// Keeps the query and the map of a dataset's page in the URL's fragment, which no request contains.
// A URL without parameters gets those that the page last had in this tab.

/** Returns the initial `state`, its parsed `query`, and `update`, which sets some parameters. */
export function openPageLink(dataset, pageSignal) {
  const storageKey = `nearcut-page-${dataset.uuid}`;
  const [path, text = sessionStorage.getItem(storageKey) ?? ""] = location.hash.split(/\?(.*)/);
  const parameters = new URLSearchParams(text);
  const update = (values) => {
    for (const [name, value] of Object.entries(values)) {
      (value ?? "") === "" ? parameters.delete(name) : parameters.set(name, value);
    }
    // The hash changes before the page's signal fires.
    if (!pageSignal.aborted && location.hash.split("?")[0] === path) {
      const text = String(parameters).replaceAll("%2C", ",").replaceAll("%3A", ":");
      sessionStorage.setItem(storageKey, text);
      history.replaceState(null, "", `${path}?${text}`);
    }
  };
  const state = Object.fromEntries(parameters);
  try {
    return { state, query: JSON.parse(state.query ?? "{}"), update };
  } catch (error) {
    throw new Error(`the link's query is incomplete or malformed: ${error.message}`);
  }
}
