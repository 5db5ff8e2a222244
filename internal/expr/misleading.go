package expr

import (
	"fmt"
	"slices"
	"strings"

	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser/lexer"
)

// FindMisleading returns an error for syntax that compiles, but not to what its author is likely to mean. Compile accepts such
// syntax, since a stored schema must keep its meaning. isName reports whether a field or a value has a name.
func FindMisleading(source string, isName func(string) bool) error {
	text, end := []rune(source), 0
	tokens, err := lexer.Lex(file.NewSource(source))
	if err != nil {
		return err
	}
	tokens[len(tokens)-1].Location = file.Location{From: len(text), To: len(text)} // the lexer puts EOF on the last character
	for i, token := range tokens {
		skipped := strings.TrimSpace(string(text[end:max(token.From, end)]))
		switch name := hyphenatedName(text, tokens[i:], isName); {
		case strings.HasPrefix(skipped, "//"):
			return fmt.Errorf("has // after character %d, which is neither an operator nor a comment; for a whole quotient use floor(a / b)", end)
		case strings.HasPrefix(skipped, "/*"), token.Is(lexer.Operator, "-") && tokens[i+1].Is(lexer.Operator, "-") && tokens[i+1].From == token.To:
			return fmt.Errorf("has a comment after character %d; write it outside the expression, after #", end)
		case token.Is(lexer.Operator, "|"):
			return fmt.Errorf("the operator | at character %d is not supported; use ||", token.From+1)
		case name != "":
			return fmt.Errorf("would read the name %s as a subtraction; rename it, write event['%[1]s'] for a field, or put spaces around a minus", name)
		}
		end = token.To
	}
	return nil
}

// hyphenatedName returns a name that starts with the first token and goes on past a minus, or "".
func hyphenatedName(text []rune, tokens []lexer.Token, isName func(string) bool) string {
	if len(tokens) < 2 || tokens[0].Kind != lexer.Identifier || !tokens[1].Is(lexer.Operator, "-") {
		return ""
	}
	for i := 1; i < len(tokens) && tokens[i].From == tokens[i-1].To; i++ {
		if name := string(text[tokens[0].From:tokens[i].To]); isName(name) {
			return name
		}
	}
	return ""
}

// Equivalent reports whether two expressions differ only in spaces, quotes and comments.
func Equivalent(a, b string) bool {
	tokensA, errA := lexer.Lex(file.NewSource(a))
	tokensB, errB := lexer.Lex(file.NewSource(b))
	return errA == nil && errB == nil && slices.EqualFunc(tokensA, tokensB, func(a, b lexer.Token) bool { return a.Is(b.Kind, b.Value) })
}

// Names reports whether an expression has a name by itself, and not only as the field of another, as in event.amount.
func Names(source, name string) bool {
	tokens, _ := lexer.Lex(file.NewSource(source)) // an expression that doesn't lex names nothing
	for i, token := range tokens {
		if token.Is(lexer.Identifier, name) && (i == 0 || !tokens[i-1].Is(lexer.Operator, ".")) {
			return true
		}
	}
	return false
}
