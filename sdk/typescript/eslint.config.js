import js from "@eslint/js";
import typescript from "typescript-eslint";

export default [{ ignores: ["src/gen"] }, js.configs.recommended, ...typescript.configs.strict, { rules: { eqeqeq: "error" } }];
