package schema

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/reduce"
)

// MisleadingExpression describes the first expression that an earlier release accepted and Parse refuses, or returns nil.
func (s *Schema) MisleadingExpression() error {
	for _, field := range s.DerivedFields() {
		if err := expr.FindMisleading(field.Derive, s.hasField); err != nil {
			return fmt.Errorf("fields.%s.derive: %w", field.Name, err)
		}
	}
	for _, check := range s.Checks {
		if mistake := s.findMisleading(&check); mistake != nil {
			return fmt.Errorf("checks.%s.%s.%s: %w", check.Name, check.Values[mistake.Value].Name, mistake.Setting, mistake.Cause)
		}
	}
	return nil
}

func (s *Schema) hasField(name string) bool { return s.AnyField(name) != nil }

func (s *Schema) findMisleading(check *Check) *CheckMistake {
	isName := func(name string) bool {
		return s.hasField(name) || slices.ContainsFunc(check.Values, func(v CheckValue) bool { return v.Name == name })
	}
	for i, value := range check.Values {
		if err := s.findUnweighted(&value); err != nil {
			return &CheckMistake{i, reduce.Mistake{Setting: "of", Cause: err}}
		}
		reduction := cmp.Or(value.Reduce, new(reduce.Definition))
		if value.Over != nil {
			reduction = &value.Over.Reduce
		}
		if mistake := checkTimeless(reduction); mistake != nil && s.goesOverGroups(check, &value) {
			return &CheckMistake{i, *mistake}
		}
		for _, e := range []struct{ setting, source string }{{"expr", value.Expr}, {"of", reduction.Of}, {"if", reduction.If}, {"until", reduction.Until}} {
			if e.source == "" {
				continue
			}
			if err := expr.FindMisleading(e.source, isName); err != nil {
				return &CheckMistake{i, reduce.Mistake{Setting: e.setting, Cause: err}}
			}
		}
	}
	return nil
}
