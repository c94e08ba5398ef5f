// `make lint` runs this from the repository's root, to which the paths are relative.
import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["build*/", "run/"] },
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": "error" } },
  // The tests run under Node.js, and hand functions to the page.
  { files: ["web/**"], languageOptions: { globals: globals.browser } },
  { files: ["web/test/**"], languageOptions: { globals: globals.node } },
];
