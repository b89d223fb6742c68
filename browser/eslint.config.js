import js from "@eslint/js";
import globals from "globals";

const MARKUP_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML", "setHTMLUnsafe"];

export default [
  js.configs.recommended,
  { languageOptions: { globals: globals.browser }, rules: { eqeqeq: "error", "prefer-const": "error" } },
  { files: ["browser/**"], languageOptions: { globals: globals.node } },
  {
    files: ["crates/**"],
    rules: { "no-restricted-properties": ["error", ...MARKUP_PROPERTIES.map((property) => ({ property }))] },
  },
];
