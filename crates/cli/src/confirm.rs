//! Asking the operator before a step that may lose confirmed writes.

/// Fails unless `word` is typed.
pub fn confirm(word: &str) -> anyhow::Result<()> {
    println!("Type `{word}` to go on:");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    anyhow::ensure!(answer.trim() == word, "not confirmed, so nothing has been changed");
    Ok(())
}
