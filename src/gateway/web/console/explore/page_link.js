// Keeps the query and the map of a dataset's page in the URL's fragment, which no request contains.
// A URL without parameters gets those that the page last had in this tab.

const QUERY_KEYS = ["dataset", "variables", "box", "inputs", "filters"];

/** Throws for a query of which the page would show only a part. */
function parseQuery(text, dataset, axisNames) {
  try {
    const query = JSON.parse(text);
    const [unknownName] = [
      [Object.keys(query), QUERY_KEYS],
      [Object.keys(query.box ?? {}), axisNames],
      [query.variables ?? [], dataset.variable_names],
    ].flatMap(([names, validNames]) => names.filter((name) => !validNames.includes(name)));
    if (unknownName !== undefined) {
      throw new Error(`the page of dataset '${dataset.name}' has no field for '${unknownName}'`);
    }
    return query;
  } catch (error) {
    throw new Error(`cannot read the link's query: ${error.message}`);
  }
}

/** Returns the initial `state`, its parsed `query`, and `update`, which sets some parameters. */
export function openPageLink(dataset, axisNames, pageSignal) {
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
  return { state, query: parseQuery(state.query ?? "{}", dataset, axisNames), update };
}
