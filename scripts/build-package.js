// Builds the npm package of the player and the publisher, and packs it.
//
//   npm run package -- [VERSION] [OUTPUT_DIRECTORY]
//
// VERSION defaults to that of the source tree.

import { execFileSync } from 'node:child_process';
import { copyFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { argv } from 'node:process';
import { build } from 'vite';

const ENTRY_NAMES = ['player', 'publisher'];
const SCRIPT_NAMES = ['player-worker', 'timer-worker', 'capture-worklet'];
const RELEASE_VERSION = readFileSync('internal/node/version/release.txt', 'utf8').trim();

const [version = RELEASE_VERSION, outputDirectory = 'dist'] = argv.slice(2);
const sourceDirectory = resolve('web/static');
const stagingDirectory = mkdtempSync(join(tmpdir(), 'tuvalo-package-'));

/** @param {string} name */
async function bundleScript(name) {
  const lib = { entry: join(sourceDirectory, `lib/${name}.js`), formats: ['es'] };
  const [{ output }] = await build({ configFile: false, logLevel: 'warn', build: { lib, write: false, rolldownOptions: { output: { minify: true } } } });
  return [name, output[0].code];
}

/** Workers become strings, because each bundler finds and moves worker files in its own way. */
async function bundleModules() {
  const sourcesByName = Object.fromEntries(await Promise.all(SCRIPT_NAMES.map(bundleScript)));
  const hostingModule = `export const DEFAULT_COORDINATORS = [];
    const SOURCES_BY_NAME = ${JSON.stringify(sourcesByName)};
    export const getWorkerScript = (name) => SOURCES_BY_NAME[name + '-worker'];
    export const getWorkletScript = () => SOURCES_BY_NAME['capture-worklet'];`;
  await build({
    configFile: false,
    logLevel: 'warn',
    plugins: [{ name: 'inline-workers', load: (path) => path === join(sourceDirectory, 'lib/hosting.js') ? hostingModule : null }],
    build: {
      outDir: stagingDirectory, emptyOutDir: false, minify: false,
      lib: { entry: ENTRY_NAMES.map((name) => join(sourceDirectory, `${name}.js`)), formats: ['es'] },
    },
  });
}

function writeDeclarations() {
  execFileSync('npx', ['--no', '--', 'tsc', '--project', 'web/tsconfig.package.json', '--outDir', stagingDirectory], { stdio: 'inherit' });
  // JSDoc cannot extend a global interface.
  writeFileSync(join(stagingDirectory, 'player.d.ts'), "declare global { interface HTMLElementTagNameMap { 'tuvalo-player': TuvaloPlayer } }\n", { flag: 'a' });
  copyFileSync('web/react.d.ts', join(stagingDirectory, 'react.d.ts'));
}

function packPackage() {
  writeFileSync(join(stagingDirectory, 'package.json'), JSON.stringify({
    name: '@tuvalo/spectator',
    description: 'The player element and the canvas publisher of Tuvalo Arena\'s spectator service.',
    type: 'module',
    exports: {
      ...Object.fromEntries(ENTRY_NAMES.map((name) => (
        [`./${name}`, { types: `./${name}.d.ts`, default: `./${name}.js` }]))),
      './react': { types: './react.d.ts' },
    },
  }, null, 2));
  // The package lacks the manual's other pages, so links to them become plain text.
  const readme = readFileSync('docs/browser.md', 'utf8').replaceAll(/\[([^\]]+)\]\([^)#]+\.md[^)]*\)/g, '$1');
  writeFileSync(join(stagingDirectory, 'README.md'), readme);
  mkdirSync(outputDirectory, { recursive: true });
  execFileSync('npm', ['version', '--no-git-tag-version', version], { cwd: stagingDirectory });
  execFileSync('npm', ['pack', '--loglevel=warn', '--pack-destination', resolve(outputDirectory)], { cwd: stagingDirectory, stdio: 'inherit' });
}

try {
  await bundleModules();
  writeDeclarations();
  packPackage();
} finally {
  rmSync(stagingDirectory, { recursive: true });
}
