/** Web Crypto is asynchronous, and React Native lacks it. Each step is reversible, so one wrong unit always shows. */
export function checksum(text: string, former: number): number {
  let sum = ~former ^ text.length
  for (let at = 0; at < text.length; at++) {
    sum = Math.imul(sum ^ text.charCodeAt(at), 0x5bd1e995)
    sum ^= sum >>> 15
  }
  return sum
}
