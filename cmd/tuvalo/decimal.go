package main

import (
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

// listDecimalMappers returns the options that make integer flags ignore leading zeros. kong would read such a value as octal.
func listDecimalMappers() (options []kong.Option) {
	defaults := kong.NewRegistry().RegisterDefaults()
	decodeInteger := func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, isText := ctx.Scan.Peek().Value.(string); isText {
			token := ctx.Scan.Pop()
			token.Value = leadingZerosPattern.ReplaceAllString(text, "$1$2")
			ctx.Scan.PushToken(token)
		}
		return defaults.ForType(target.Type()).Decode(ctx, target)
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeInteger)))
	}
	return options
}
