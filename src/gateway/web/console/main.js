// Shows the page that the URL's fragment names: #/SECTION or #/SECTION/NAME?PARAMETERS.

import { getToken, setToken } from "./api.js";
import { createNote } from "./components.js";
import { createClusterPage } from "./pages/cluster.js";
import { createDatasetPage } from "./pages/dataset.js";
import { createDatasetListPage } from "./pages/dataset_list.js";
import { createJobPage } from "./pages/job.js";
import { createJobListPage } from "./pages/job_list.js";
import { createSignInPage } from "./pages/sign_in.js";
import { createRenderer } from "./tasks.js";

const PAGES = new Map([
  ["datasets", createDatasetListPage],
  ["datasets/NAME", createDatasetPage],
  ["jobs", createJobListPage],
  ["jobs/NAME", createJobPage],
  ["cluster", createClusterPage],
]);

const container = document.querySelector("main");
const renderPage = createRenderer(container, new AbortController().signal);

function updateNavigation(section) {
  document.querySelector("nav").hidden = !getToken();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = String(link.hash === `#/${section}`);
  }
}

function showCurrentPage(event) {
  const [, section = "datasets", encodedName = ""] = location.hash.split("?")[0].split("/");
  updateNavigation(section);
  container.replaceChildren(createNote("Loading…"));
  renderPage(async (signal) => {
    if (!getToken()) {
      return createSignInPage(event?.detail);
    }
    const name = decodeURIComponent(encodedName);
    const createPage = PAGES.get(name ? `${section}/NAME` : section) ?? createDatasetListPage;
    document.title = `${name || section} · nearcut`;
    return createPage(signal, name);
  });
}

document.querySelector("#sign-out").addEventListener("click", () => setToken(""));
addEventListener("hashchange", showCurrentPage);
addEventListener("tokenchange", showCurrentPage);
showCurrentPage();
