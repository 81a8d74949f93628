import js from '@eslint/js';
import globals from 'globals';

export default [
  { ignores: ['bin/', 'dist/', 'reports/', 'tuvalo-*/'] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      'complexity': ['error', 20],
      'eqeqeq': 'error',
      'max-lines': ['error', 400],
      'max-lines-per-function': ['error', 60],
      'no-eval': 'error',
      'no-shadow': 'error',
      'no-var': 'error',
      'prefer-const': 'error',
      'no-restricted-properties': ['error', ...['innerHTML', 'outerHTML', 'insertAdjacentHTML'].map((property) => (
        { property, message: 'Build nodes, so that text is never parsed as HTML.' }))],
    },
  },
];
