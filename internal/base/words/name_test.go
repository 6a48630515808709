package words_test

import (
	"testing"

	"meridian.example/meridian/internal/base/words"
)

func TestNamesMatchAsPeopleReadThem(t *testing.T) {
	for _, alike := range [][]string{
		{"Ada O'Quill", "Ada O’Quill", "ADA O‘QUILL", "Ada OʼQuill", "Ada O`Quill", "Ada O´Quill", "Ada O′Quill", "Ada O＇Quill"},
		{"Marsh-Tobin", "Marsh\u2010Tobin", "Marsh\u2011Tobin", "Marsh–Tobin", "Marsh—Tobin", "Marsh−Tobin", "Marsh－Tobin", "Marsh⁃Tobin", "Marsh – Tobin"},
		{"Oren Pike", "Oren\u200b Pike", "\u202aOren Pike\u202c", "O\u00adren\u00a0Pike", "\ufeffOren \u2060 Pike\u200f", " oren\u3000pike\ufe0f"},
		{"Deniz Işık", "DENİZ IŞIK", "DENIZ IŞIK", "deniz ışık", "DENI\u0307Z IS\u0327IK"},
		{"İpek", "ipek", "IPEK", "i\u0307pek"},
		{"Café Straße", "CAFE\u0301 STRASSE", "Cafe\u200d\u0301 Strasse"},
		{"Γιώργος", "ΓΙΩΡΓΟΣ"},
		{"Ștefan", "Ştefan", "ȘTEFAN"},
		{"Griffin", "Griﬃn", "Ｇｒｉｆｆｉｎ"},
		{"علی", "علي", "علــي"},
		{"Ada", "Ada\x00", "A\x7fda"},
		{"בע\u05f4מ", "בע\"מ"},
		{`"Luna" Ltd`, "«Luna» Ltd", "„Luna“ Ltd"},
	} {
		for _, a := range alike {
			for _, b := range alike {
				if !words.SameName(a, b) {
					t.Errorf("%+q doesn't match %+q", a, b)
				}
			}
		}
	}
	for _, pair := range [][2]string{
		{"Ada O'Quill", "Oren Pike"}, {"Holder 1", "'Holder 1"}, {"Holder 1", "Holder l"}, {"Holder 10", "Holder 1O"}, {"Arnie", "Amie"},
		{"José", "Jose"}, {"José", "JOSE"}, {"Sıla", "Sila"}, {"Sıla", "SİLA"}, {"Ann Marie", "Annmarie"}, {"O'Neil", "ONeil"},
		{"Ada", "\u200b"}, {"カード", "カド"}, {"Νίκος", "Νικός"},
	} {
		if words.SameName(pair[0], pair[1]) || words.SameName(pair[1], pair[0]) {
			t.Errorf("%+q matches %+q", pair[0], pair[1])
		}
	}
}
