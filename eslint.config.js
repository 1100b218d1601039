import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: [".venv/", "dist/", "runs/", "target/", "web/peer/generated/"] },
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, ...globals.node } },
    rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" },
  },
];
