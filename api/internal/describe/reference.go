package main

import (
	"bytes"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// reference writes the manual's page of calls and fields.
func reference(s *schema) []byte {
	var page bytes.Buffer
	fmt.Fprintf(&page, "# Calls and fields\n\n`go generate ./api` writes this page from [the schema](../../api/meridian/v1). "+
		"[The API](../api.md) has the rules that the calls share.\n\n%s\n", escaped(comment(s.service)))
	page.WriteString("\n## Calls\n\n| Call | Takes | Gives | Notes |\n|---|---|---|---|\n")
	for _, m := range all(s.service.Methods()) {
		gives := messageLink(m.Output())
		if m.IsStreamingServer() {
			gives = "stream of " + gives
		}
		fmt.Fprintf(&page, "| `%s` | %s | %s | %s |\n", m.Name(), messageLink(m.Input()), gives, notes(m))
	}
	page.WriteString("\n## Messages\n")
	for _, m := range s.messages {
		fmt.Fprintf(&page, "\n### %s\n\n", typeName(m))
		if text := comment(m); text != "" {
			fmt.Fprintf(&page, "%s\n\n", escaped(text))
		}
		if m.Fields().Len() == 0 {
			page.WriteString("It has no fields.\n")
			continue
		}
		page.WriteString("| Field | Type | Notes |\n|---|---|---|\n")
		for _, f := range all(m.Fields()) {
			fmt.Fprintf(&page, "| `%s` | %s | %s |\n", f.Name(), typeInWords(f), notes(f))
		}
	}
	return page.Bytes()
}

func typeInWords(f protoreflect.FieldDescriptor) string {
	if f.IsMap() {
		return fmt.Sprintf("map of %s to %s", typeInWords(f.MapKey()), typeInWords(f.MapValue()))
	}
	name := f.Kind().String()
	if _, isScalar := scalarOf(f); !isScalar {
		name = messageLink(f.Message())
	} else if m := f.Message(); m != nil {
		name = strings.ToLower(string(m.Name()))
	}
	if f.IsList() {
		return "list of " + name
	}
	return name
}

func messageLink(m protoreflect.MessageDescriptor) string {
	return fmt.Sprintf("[%s](#%s)", typeName(m), strings.ToLower(typeName(m)))
}

// notes is a comment as one cell of a table.
func notes(d protoreflect.Descriptor) string {
	return strings.NewReplacer("\n", " ", "|", `\|`).Replace(escaped(comment(d)))
}

// escaped keeps a placeholder such as <token> from being hidden as an HTML tag.
func escaped(text string) string { return strings.ReplaceAll(text, "<", `\<`) }
