// Gathers the generated files into one module, so that a new file of the schema is exported too.
import { readdirSync, writeFileSync } from "node:fs";

const lines = readdirSync("src/gen/meridian/v1").map((file) => `export * from "./meridian/v1/${file.replace(/ts$/, "js")}";\n`);
writeFileSync("src/gen/index.ts", lines.join(""));
