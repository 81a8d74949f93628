// Finds matches by ID or title, ignoring case, accents, punctuation and the gaps between words.

/** A number is a word of its own. */
const WORD_GAP_PATTERN = /[\s\p{P}\p{Sm}\p{Sk}]+|(?<=\p{L})(?=\d)|(?<=\d)(?=\p{L})/u;
/** Letters that Unicode does not decompose into a base letter and a mark. @type {Record<string, string>} */
const BASE_LETTERS = { Æ: 'AE', Đ: 'D', Ð: 'D', Ħ: 'H', Ł: 'L', Ø: 'O', Œ: 'OE', Þ: 'TH' };

/** Upper case also turns "ß" into "SS", and both Turkish forms of "i" into "I". @param {string} text */
function splitWords(text) {
  const letters = text.normalize('NFKD').toUpperCase().replace(/[\p{M}\p{Cf}]/gu, '');
  return letters.replace(/[^ -~]/g, (letter) => BASE_LETTERS[letter] ?? letter).split(WORD_GAP_PATTERN).filter(Boolean);
}

/** Whether each number of `query` is a whole number of the item's ID or title. @param {{match: string, title?: string}} item @param {string} query */
export function containsNumbers({ match, title = '' }, query) {
  const listNumbers = (/** @type {string} */ text) => splitWords(text).filter((word) => /^\d+$/.test(word)).map(BigInt);
  const numbers = listNumbers(`${match} ${title}`);
  return listNumbers(query).every((number) => numbers.includes(number));
}

/**
 * Returns the finished matches that ended within `range`, or all items if it has no bound.
 * @template {{ended_at?: string}} Item
 * @param {Item[]} items @param {{ended_since?: string, ended_before?: string}} range
 */
export function filterByEndTime(items, { ended_since: since, ended_before: before }) {
  return items.filter(({ ended_at: endedAt = '' }) => (
    (!since || Date.parse(endedAt) >= Date.parse(since)) && (!before || Date.parse(endedAt) < Date.parse(before))));
}

/**
 * Returns the items whose ID or title contains every word of `query`. The exact ID comes first, then an ID or
 * title that is the whole query, and then one that contains it. Whole words precede parts of words. Ties keep their order.
 * @template {{match: string, title?: string}} Item
 * @param {Item[]} items @param {string} query
 */
export function searchMatches(items, query) {
  const words = splitWords(query);
  const phrase = words.join('');
  if (!phrase) return items;
  const getRank = (/** @type {Item} */ { match, title = '' }) => {
    const wordLists = [match, title].map(splitWords);
    const texts = wordLists.map((list) => list.join(''));
    const contains = (/** @type {string} */ part) => texts.some((text) => text.includes(part));
    const containsWords = (/** @type {string} */ part) => wordLists.some((list) => ` ${list.join(' ')} `.includes(` ${part} `));
    return [
      match === query.trim(), wordLists.some((list) => list.join(' ') === words.join(' ')), containsWords(words.join(' ')),
      texts.includes(phrase), words.every(containsWords), contains(phrase), words.every(contains),
    ].indexOf(true);
  };
  return items.map((item) => ({ item, rank: getRank(item) })).filter(({ rank }) => rank >= 0)
    .sort((first, second) => first.rank - second.rank).map(({ item }) => item);
}
