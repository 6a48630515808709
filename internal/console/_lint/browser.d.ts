// What browsers have, and TypeScript's own description of them lacks.

interface Document {
  readonly wasDiscarded?: boolean;
}
