import { type DescField, type DescMessage, type DescOneof, ScalarType } from "@bufbuild/protobuf";

/**
 * Throws unless a request will be sent as it was written. protobuf-es drops a property that it doesn't know, and
 * turns values into the field's type. A refund whose amount was dropped would pay back everything.
 */
export function requireExact(schema: DescMessage, message: unknown, path: string): void {
  if (Object.prototype.toString.call(message) !== "[object Object]") throw new TypeError(`${path} must be a ${schema.name}`);
  for (const [name, value] of Object.entries(message as Record<string, unknown>)) {
    if (name === "$typeName" || name === "$unknown") continue;
    const member = schema.members.find((m) => m.localName === name);
    if (!member) throw new TypeError(`${path}.${name} is no field of a ${schema.name}`);
    if (value !== undefined) requireMember(member, value, `${path}.${name}`);
  }
}

function requireMember(member: DescField | DescOneof, value: unknown, path: string): void {
  if (value === null) throw new TypeError(`${path} is null; leave it out if it has no value`);
  if (member.kind === "oneof") {
    const chosen = value as { case?: string; value?: unknown };
    const field = member.fields.find((f) => f.localName === chosen.case);
    if (field) requireValue(field, chosen.value, `${path}.value`);
    else if (!Object.hasOwn(chosen, "case") || chosen.case !== undefined) throw new TypeError(`${path}.case must name one of its fields`);
  } else if (member.fieldKind === "list" || member.fieldKind === "map") {
    if (typeof value !== "object" || Array.isArray(value) !== (member.fieldKind === "list")) throw new TypeError(`${path} must be a ${member.fieldKind}`);
    for (const [key, item] of Object.entries(value)) requireValue(member, item, `${path}[${key}]`);
  } else {
    requireValue(member, value, path);
  }
}

function requireValue(field: DescField, value: unknown, path: string): void {
  if (field.message) requireExact(field.message, value, path);
  else if (!fits(field.scalar, value)) throw new TypeError(`${path} has the wrong type, or is a number that may have been rounded`);
}

function fits(scalar: ScalarType | undefined, value: unknown): boolean {
  if (scalar === ScalarType.STRING) return typeof value === "string";
  if (scalar === ScalarType.BOOL) return typeof value === "boolean";
  if (scalar === ScalarType.BYTES) return value instanceof Uint8Array;
  if (scalar === ScalarType.DOUBLE || scalar === ScalarType.FLOAT) return typeof value === "number";
  return typeof value === "bigint" || Number.isSafeInteger(value);
}
