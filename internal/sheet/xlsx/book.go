// Package xlsx reads a workbook's cells as a person sees them, and says where that can't be relied on.
//
// Excelize gives each cell's text, since it applies number formats. It tells nothing more without loading a
// whole worksheet, and nothing at all of some ways to hide a cell. So this package reads the same XML beside
// it for the rest: types, formulas, styles, sizes, and whatever lies on top of the cells.
package xlsx

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"

	"github.com/xuri/excelize/v2"
)

// maxBytes is the most that a workbook may unpack to. A full worksheet of payments takes about 400 MB.
const maxBytes = 2 << 30

// Book is a workbook in memory.
type Book struct {
	// Visible has the worksheets that are not hidden.
	Visible []Worksheet

	file   *excelize.File
	styles styles
	// stale says that the results of formulas were saved without being calculated.
	stale bool
	// calculable says whether the library can be trusted with the formulas of worksheetParts, which has the hidden ones too.
	calculable     func() bool
	worksheetParts []string
}

// Worksheet is one of a book's.
type Worksheet struct {
	Name string

	book        *Book
	alias, part string // its names in the library and in the package
}

// Open reads a workbook. It needs no closing, as nothing is unpacked to temporary files.
func Open(source io.Reader) (*Book, error) {
	content, err := io.ReadAll(source)
	if err == nil {
		err = verify(content)
	}
	if err != nil {
		return nil, err
	}
	file, err := excelize.OpenReader(bytes.NewReader(content), excelize.Options{UnzipSizeLimit: maxBytes, UnzipXMLSizeLimit: maxBytes})
	if err != nil {
		return nil, err
	}
	b := &Book{file: file}
	b.calculable = sync.OnceValue(b.hasOnlyPlainFormulas)
	main, err := b.related("", "/officeDocument")
	if err != nil || len(file.GetSheetList()) == 0 {
		return nil, cmp.Or(err, errors.New("it has no worksheets"))
	}
	if calc := file.WorkBook.CalcPr; calc != nil {
		b.stale = *cmp.Or(calc.FullCalcOnLoad, new(false)) || calc.CalcMode == "manual"
	}
	for i, s := range file.WorkBook.Sheets.Sheet {
		w := Worksheet{Name: s.Name, book: b, alias: s.Name}
		w.part, err = b.related(main, s.ID)
		if err == nil {
			b.worksheetParts = append(b.worksheetParts, w.part)
		}
		if s.State != "" && s.State != "visible" {
			continue
		}
		if err != nil {
			return nil, err
		}
		// The library refuses names that Excel wouldn't give, though other programs do.
		if _, err = file.GetSheetIndex(s.Name); err != nil {
			w.alias = fmt.Sprint("renamed to be read ", i)
			err = file.SetSheetName(s.Name, w.alias)
		}
		if err != nil {
			return nil, err
		}
		b.Visible = append(b.Visible, w)
	}
	return b, b.readStyles()
}

// verify checks each part of a workbook against its checksum. The library drops the errors of unpacking.
func verify(content []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	room := uint64(maxBytes)
	for _, part := range archive.File {
		if part.UncompressedSize64 > room {
			return fmt.Errorf("it unpacks to over %d GiB", maxBytes>>30)
		}
		room -= part.UncompressedSize64
		r, err := part.Open()
		if err == nil {
			_, err = io.CopyN(io.Discard, r, maxBytes+1)
			r.Close()
		}
		if !errors.Is(err, io.EOF) {
			return damaged(fmt.Errorf("%s: %w", part.Name, err))
		}
	}
	return nil
}

func (b *Book) part(name string) []byte {
	value, _ := b.file.Pkg.Load(name)
	content, _ := value.([]byte)
	return content
}

func (b *Book) decoder(content []byte) *xml.Decoder {
	d := xml.NewDecoder(bytes.NewReader(content))
	d.CharsetReader = b.file.CharsetReader
	return d
}

// related names the part that another refers to, by the reference's id or the end of its type.
func (b *Book) related(from, which string) (string, error) {
	var list struct {
		Relationship []struct {
			ID     string `xml:"Id,attr"`
			Type   string `xml:",attr"`
			Target string `xml:",attr"`
		}
	}
	folder, name := path.Split(from)
	err := b.decoder(b.part(folder + "_rels/" + name + ".rels")).Decode(&list)
	for _, r := range list.Relationship {
		if r.ID == which || strings.HasSuffix(r.Type, which) {
			if path.IsAbs(r.Target) {
				return r.Target[1:], err
			}
			return path.Join(folder, r.Target), err
		}
	}
	return "", fmt.Errorf("it lacks the part %s", which)
}
