/**
 * Puts a decoder's pictures into presentation order. WebCodecs requires that order of a decoder, but some
 * output in decode order. With positive offsets, a picture of a conforming decoder does not wait.
 * @template {{timestamp: number}} Header
 */
export class ReorderBuffer {
  /** In presentation order. @type {{picture: VideoFrame, header: Header}[]} */
  #entries = [];
  #depth = 0;
  /** Whether no frame is presented before its decode time. Undefined before the first frame. @type {boolean | undefined} */
  #hasPositiveOffsets;
  /** No frame that has yet to enter the decoder is presented at or before this. */
  #completeTimestamp = -Infinity;
  #releasedTimestamp = -Infinity;

  get size() {
    return this.#entries.length;
  }

  /** Records a frame that enters the decoder. @param {number} decodeTime @param {number} presentationTime @param {number} depth */
  observeFrame(decodeTime, presentationTime, depth) {
    this.#depth = depth;
    // A reordered stream that does not delay its first picture needs negative offsets later.
    this.#hasPositiveOffsets = (this.#hasPositiveOffsets ?? presentationTime > decodeTime) && presentationTime >= decodeTime;
    this.#completeTimestamp = this.#hasPositiveOffsets ? decodeTime : -Infinity;
  }

  /** Takes ownership of `picture`, and closes it if a later one has been released. @param {VideoFrame} picture @param {Header} header */
  addPicture(picture, header) {
    if (header.timestamp <= this.#releasedTimestamp) {
      picture.close();
      return;
    }
    this.#entries.push({ picture, header });
    this.#entries.sort((first, second) => first.header.timestamp - second.header.timestamp);
  }

  /**
   * Removes and returns the earliest picture, unless an earlier one may still follow.
   * @param {Header[]} pendingHeaders are those of the frames inside the decoder. @param {boolean} isFlushed
   */
  takePicture(pendingHeaders, isFlushed) {
    if (this.#entries.length === 0) return undefined;
    const { timestamp } = this.#entries[0].header;
    const isNext = timestamp <= this.#completeTimestamp && pendingHeaders.every((header) => header.timestamp > timestamp);
    if (!isNext && !isFlushed && this.#entries.length <= this.#depth) return undefined;
    this.#releasedTimestamp = timestamp;
    return this.#entries.shift();
  }

  close() {
    for (const { picture } of this.#entries.splice(0)) picture.close();
  }
}
