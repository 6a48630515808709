// Describe writes what follows from the schema besides Go: the OpenAPI description, the manual's reference, and the
// Python package's messages and calls. `go generate ./api` runs it.
package main

import (
	"context"
	"log"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

func main() {
	files, err := generate(context.Background(), ".")
	if err != nil {
		log.Fatal(err)
	}
	for path, text := range files {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// generate gives each file by its path from the API's folder.
func generate(ctx context.Context, folder string) (map[string][]byte, error) {
	s, err := compile(ctx, folder)
	if err != nil {
		return nil, err
	}
	description, err := openAPI(s)
	const python = "../sdk/python/src/meridian_ledger/"
	return map[string][]byte{
		"openapi.json":               description,
		"../docs/reference/calls.md": reference(s),
		python + "messages.py":       pythonMessages(s),
		python + "_calls.py":         pythonCalls(s),
	}, err
}

// schema is the service, and every message that its calls and errors can hold.
type schema struct {
	service  protoreflect.ServiceDescriptor
	messages []protoreflect.MessageDescriptor
}

// compile reads the source, since the descriptors in package api have no comments.
func compile(ctx context.Context, folder string) (*schema, error) {
	compiler := protocompile.Compiler{
		Resolver:       protocompile.WithStandardImports(&protocompile.SourceResolver{ImportPaths: []string{folder}}),
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	files, err := compiler.Compile(ctx, "meridian/v1/ledger.proto", "meridian/v1/payments.proto")
	if err != nil {
		return nil, err
	}
	s, found := &schema{service: files[0].Services().Get(0)}, map[string]protoreflect.MessageDescriptor{}
	collect(found, files[1].Messages().ByName("Problem"))
	for _, method := range all(s.service.Methods()) {
		collect(found, method.Input())
		collect(found, method.Output())
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		s.messages = append(s.messages, found[name])
	}
	return s, nil
}

func collect(found map[string]protoreflect.MessageDescriptor, m protoreflect.MessageDescriptor) {
	if m == nil || m.ParentFile().Package() == "google.protobuf" || found[typeName(m)] == m {
		return
	}
	if found[typeName(m)] != nil {
		log.Panicf("two messages would be called %s", typeName(m))
	}
	if !m.IsMapEntry() {
		found[typeName(m)] = m
	}
	for _, field := range all(m.Fields()) {
		collect(found, field.Message())
	}
}

// scalar is a type whose JSON is no object.
type scalar struct{ json, format, pattern, python string }

var scalars = map[string]scalar{
	"bool":    {"boolean", "", "", "bool"},
	"string":  {"string", "", "", "str"},
	"bytes":   {"string", "byte", "", "bytes"},
	"double":  {"number", "double", "", "float"},
	"int32":   {"integer", "int32", "", "int"},
	"uint32":  {"integer", "int64", "", "int"},
	"fixed32": {"integer", "int64", "", "int"},
	"int64":   {"string", "int64", `^-?[0-9]+$`, "int"},
	"uint64":  {"string", "uint64", `^[0-9]+$`, "int"},
	"fixed64": {"string", "uint64", `^[0-9]+$`, "int"},

	"google.protobuf.Timestamp": {"string", "date-time", "", "Timestamp"},
	"google.protobuf.Duration":  {"string", "", `^-?[0-9]+(\.[0-9]+)?s$`, "Duration"},
}

// scalarOf reports false for a field that holds one of the schema's messages.
func scalarOf(f protoreflect.FieldDescriptor) (scalar, bool) {
	name := f.Kind().String()
	if m := f.Message(); m != nil {
		name = string(m.FullName())
	}
	s, ok := scalars[name]
	if !ok && !strings.HasPrefix(name, "meridian.") {
		log.Panicf("%s is a %s: add that to scalars", f.FullName(), name)
	}
	return s, ok
}

func all[T any](list interface {
	Len() int
	Get(int) T
},
) (items []T) {
	for i := range list.Len() {
		items = append(items, list.Get(i))
	}
	return items
}

// typeName joins a nested message's name to its parent's, as in BooksAccount.
func typeName(m protoreflect.MessageDescriptor) string {
	return strings.ReplaceAll(strings.TrimPrefix(string(m.FullName()), "meridian.v1"), ".", "")
}

func comment(d protoreflect.Descriptor) string {
	return strings.TrimSpace(strings.ReplaceAll(d.ParentFile().SourceLocations().ByDescriptor(d).LeadingComments, "\n ", "\n"))
}

func onlyReads(m protoreflect.MethodDescriptor) bool {
	options, _ := m.Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() != descriptorpb.MethodOptions_IDEMPOTENCY_UNKNOWN
}
