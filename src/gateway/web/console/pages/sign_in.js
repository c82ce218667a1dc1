// Asks for a token, and keeps it once the gateway has accepted it.

import { requestJson, setToken } from "../api.js";
import { createErrorMessage, createField, createNote, createPageTitle } from "../components.js";
import { createElement } from "../dom.js";

export function createSignInPage(reason) {
  const input = createElement("input", {
    type: "password",
    name: "token",
    required: true,
    autofocus: true,
  });
  const message = createErrorMessage(reason);
  const submitToken = async (event) => {
    event.preventDefault();
    // A token that was copied from a JSON file may include its quotes and a comma.
    const token = input.value.replace(/^[\s"]+|[\s",]+$/g, "");
    try {
      await requestJson("node", { token });
      setToken(token);
    } catch (error) {
      message.textContent = error.message;
    }
  };
  const form = createElement(
    "form",
    { class: "card sign-in", onsubmit: submitToken },
    createPageTitle("Sign in"),
    createNote("Use the token of your client configuration. It is kept until this tab closes."),
    createField("Token", input),
    message,
    createElement("button", { class: "primary" }, "Sign in"),
  );
  return [form];
}
