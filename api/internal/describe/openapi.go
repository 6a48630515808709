package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

type object = map[string]any

const framing = "A stream of the Connect protocol. Each frame is a byte of flags, a length in four bytes (big-endian), and that much JSON. "

// openAPI writes version 3.0, which more generators of clients read than 3.1.
func openAPI(s *schema) ([]byte, error) {
	paths, schemas := object{}, protocolSchemas()
	for _, method := range all(s.service.Methods()) {
		paths[fmt.Sprintf("/%s/%s", s.service.FullName(), method.Name())] = object{"post": operation(method)}
	}
	for _, m := range s.messages {
		schemas[typeName(m)] = messageSchema(m)
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", " ")
	err := encoder.Encode(object{
		"openapi": "3.0.3",
		"info":    object{"title": "Meridian", "version": "v1", "description": comment(s.service)},
		"servers": []object{{
			"url": "{scheme}://{replica}", "description": "Any replica of the token's outpost. It uses TLS unless its address is loopback.",
			"variables": object{"scheme": object{"default": "https", "enum": []string{"https", "http"}}, "replica": object{"default": "localhost", "description": "host:port"}},
		}},
		"security": []object{{"token": []string{}}},
		"paths":    paths,
		"components": object{
			"schemas":         schemas,
			"responses":       errorResponses(),
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer", "bearerFormat": "JWT", "description": "From `meridian token issue`. It is good at one outpost."}},
		},
	})
	return text.Bytes(), err
}

func ref(kind, name string) object { return object{"$ref": "#/components/" + kind + "/" + name} }

// filled drops the members that are empty texts.
func filled(o object) object {
	maps.DeleteFunc(o, func(_ string, value any) bool { return value == "" })
	return o
}

func body(description, mediaType string, schema object) object {
	return filled(object{"description": description, "content": object{mediaType: object{"schema": schema}}})
}

func operation(m protoreflect.MethodDescriptor) object {
	in, out := ref("schemas", typeName(m.Input())), ref("schemas", typeName(m.Output()))
	request, response := body("", "application/json", in), body("The answer. If it has an outcome, that may be a refusal.", "application/json", out)
	if m.IsStreamingServer() {
		request = body(framing+"The request is one frame, with the flags 0.", "application/connect+json", in)
		response = body(framing+"Each page has the flags 0. The last frame has the flags 2, and is an EndOfStream.", "application/connect+json",
			object{"anyOf": []object{out, ref("schemas", "EndOfStream")}})
	}
	request["required"] = true
	return object{
		"operationId": m.Name(), "description": comment(m), "requestBody": request,
		"responses": object{"200": response, "4XX": ref("responses", "Invalid"), "503": ref("responses", "Unavailable"), "default": ref("responses", "Unknown")},
	}
}

func errorResponses() object {
	failure := func(description string) object { return body(description, "application/json", ref("schemas", "Error")) }
	unavailable := failure("Send it again with the same key. This attempt had no effect, but an earlier one may have.")
	unavailable["headers"] = object{"Retry-After": object{"description": "Seconds to wait, if the token is past its share.", "schema": object{"type": "integer"}}}
	return object{
		"Invalid":     failure("This attempt had no effect. Fix the request."),
		"Unavailable": unavailable,
		"Unknown":     failure("It may have taken effect. Send it again with the same key."),
	}
}

// protocolSchemas are the messages that belong to the Connect protocol, and so are not in the schema.
func protocolSchemas() object {
	record := func(properties object) object { return object{"type": "object", "properties": properties} }
	text := func(description string) object { return object{"type": "string", "description": description} }
	detail := record(object{"type": text(`"meridian.v1.Problem".`), "value": text("The Problem as protobuf, in base64."), "debug": ref("schemas", "Problem")})
	return object{
		"EndOfStream": record(object{"error": ref("schemas", "Error")}),
		"Error": record(object{
			"code": text(`Such as "unavailable".`), "message": text("It starts with the Problem's reason."), "details": object{"type": "array", "items": detail},
		}),
	}
}

func messageSchema(m protoreflect.MessageDescriptor) object {
	properties := object{}
	for _, f := range all(m.Fields()) {
		property, description := fieldSchema(f), comment(f)
		if choice := f.ContainingOneof(); choice != nil && !choice.IsSynthetic() {
			var names []string
			for _, option := range all(choice.Fields()) {
				names = append(names, string(option.Name()))
			}
			description += " Give only one of " + strings.Join(names, ", ") + "."
		}
		if description != "" && property["$ref"] != nil { // what stands beside a reference is ignored
			property = object{"allOf": []object{property}}
		}
		property["description"] = strings.TrimSpace(description)
		properties[string(f.Name())] = filled(property)
	}
	return filled(object{"type": "object", "description": comment(m), "properties": properties})
}

func fieldSchema(f protoreflect.FieldDescriptor) object {
	switch {
	case f.IsMap():
		return object{"type": "object", "additionalProperties": valueSchema(f.MapValue())}
	case f.IsList():
		return object{"type": "array", "items": valueSchema(f)}
	}
	return valueSchema(f)
}

func valueSchema(f protoreflect.FieldDescriptor) object {
	if s, ok := scalarOf(f); ok {
		return filled(object{"type": s.json, "format": s.format, "pattern": s.pattern})
	}
	return ref("schemas", typeName(f.Message()))
}
