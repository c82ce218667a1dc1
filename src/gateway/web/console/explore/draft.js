// Keeps the unparsed fields of each dataset's query until the tab closes or the user signs out.

function getStorageKey(dataset) {
  return `nearcut-draft-${dataset.uuid}`;
}

function listControls(form) {
  return [...form.querySelectorAll("input, select")];
}

function getStateProperty(control) {
  return control.type === "checkbox" ? "checked" : "value";
}

export function readFormState(form) {
  return listControls(form).map((control) => control[getStateProperty(control)]);
}

export function restoreFormState(form, state) {
  const controls = listControls(form);
  if (controls.length === state.length) {
    controls.forEach((control, index) => (control[getStateProperty(control)] = state[index]));
  }
}

/** A draft has the state of the `selection` form, and each of the `filters`' name and state. */
export function loadDraft(dataset) {
  const text = sessionStorage.getItem(getStorageKey(dataset));
  return JSON.parse(text) ?? { selection: [], filters: [] };
}

export function saveDraft(dataset, draft) {
  sessionStorage.setItem(getStorageKey(dataset), JSON.stringify(draft));
}
